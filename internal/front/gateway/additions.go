package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// An addition is a field that the gateway puts first in a chat completion. Many servers speak that API, and some refuse
// a field that they do not know. Such a server is asked again without it.
type addition struct {
	field     string // as JSON, with its comma
	refusedBy string // an error that has these words
	forOpenAI bool   // OpenAI itself is sent it too
}

// storeNothing is needed because erasing a document cannot reach the provider. Without it, an account's settings
// decide.
var storeNothing = addition{field: `"store":false,`, refusedBy: "store", forOpenAI: true}

// olderCap gives the cap under its older name too. Some servers know only that, and pass over the newer without a word,
// so that the hold would bound nothing. OpenAI refuses a request with both, and a router may lead to either kind. One
// that refuses both names, and speaks of the newer, knows that one.
func olderCap(tokens int64) addition {
	return addition{field: fmt.Sprintf(`"max_tokens":%d,`, tokens), refusedBy: "max_completion_tokens"}
}

// addFields leaves in c.additions those that the provider may refuse.
func (c *call) addFields() {
	isOpenAI := !c.provider.onLoopback && !c.provider.thirdParty
	for _, a := range c.additions {
		if a.forOpenAI || !isOpenAI {
			c.body = slices.Insert(c.body, len("{"), []byte(a.field)...)
		}
	}
	if isOpenAI {
		c.additions = nil
	}
}

// sendWithAdditions is send, and sends again without any addition that the provider refuses.
func (c *call) sendWithAdditions(ctx context.Context) (response *http.Response, heard bool, err error) {
	var guessed *addition // left out after a refusal that spoke of another too, as one that quotes the request does
	for {
		response, heard, err = c.send(ctx)
		if err != nil || len(c.additions) == 0 ||
			response.StatusCode != http.StatusBadRequest && response.StatusCode != http.StatusUnprocessableEntity {
			return response, heard, err
		}
		body, _ := readShort(response.Body)
		response.Body.Close()
		isNamed := func(a addition) bool { return bytes.Contains(body, []byte(a.refusedBy)) }
		i := slices.IndexFunc(c.additions, isNamed)
		if i < 0 || c.readError(response.StatusCode, body).price(c.tokens()).name != refused {
			response.Body = io.NopCloser(bytes.NewReader(body))
			return response, true, nil
		}
		left := c.additions[i]
		c.body = bytes.Replace(c.body, []byte(left.field), nil, 1)
		c.additions = slices.Delete(c.additions, i, i+1)
		if guessed != nil { // Leaving that out did not help, so it may not have been at fault.
			c.body = slices.Insert(c.body, len("{"), []byte(guessed.field)...)
			c.additions, guessed = append(c.additions, *guessed), nil
		} else if slices.ContainsFunc(c.additions, isNamed) {
			guessed = &left
		}
	}
}
