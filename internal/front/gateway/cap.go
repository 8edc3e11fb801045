package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
)

// Chat completions have two names for the cap. Some servers know only the older, and pass over the newer without a word, so that the hold would bound nothing.
// OpenAI refuses a request with both, and a router may lead to either kind.

// addOlderCap gives the cap under both names, to any provider but OpenAI.
func (c *call) addOlderCap() {
	if !c.provider.onLoopback && !c.provider.thirdParty {
		c.olderCap = ""
	}
	if c.olderCap != "" {
		c.body = slices.Insert(c.body, len("{"), []byte(c.olderCap)...)
	}
}

// sendCapped is send. A provider that refuses both names, and speaks of the newer, knows that one, and is then sent it alone.
func (c *call) sendCapped(ctx context.Context) (response *http.Response, heard bool, err error) {
	response, heard, err = c.send(ctx)
	if err != nil || c.olderCap == "" || response.StatusCode != http.StatusBadRequest {
		return response, heard, err
	}
	body, _ := readShort(response.Body)
	response.Body.Close()
	if c.readError(response.StatusCode, body).price(c.tokens()).name == refused && bytes.Contains(body, []byte(c.Dialect.capField)) {
		c.body = bytes.Replace(c.body, []byte(c.olderCap), nil, 1)
		return c.send(ctx)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, true, nil
}
