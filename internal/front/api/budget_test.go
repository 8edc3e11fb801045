package api

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

const nodeBudget = 512_000_000

// wantWithinBudget kills a node as soon as it has passed its budget, to spare the machine.
func (f *firm) wantWithinBudget(what string, work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for working := true; working; {
		select {
		case <-done:
			working = false
		case <-time.After(10 * time.Millisecond):
		}
		for _, n := range f.Nodes {
			if usage, err := n.Usage(); err == nil && usage.Peak > nodeBudget {
				f.Errorf("%s took %s to %d MB", what, n, usage.Peak/1e6)
				n.Kill()
			}
		}
	}
}

func suggestionToDelete(id, base string, length int) string {
	return fmt.Sprintf(`{"id":%q,"base":%q,"mode":"suggest","patches":[{"at":0,"delete":%d}]}`, id, base, length)
}

func (f *firm) callOfReview(n *lab.Node, who, doc string) *http.Request {
	call := f.get(n, who, "/mcp")
	call.Method, call.Body = http.MethodPost, io.NopCloser(strings.NewReader(toolCall("review", fmt.Sprintf(`{"doc":%q}`, doc))))
	for _, header := range mcpHeaders {
		name, value, _ := strings.Cut(header, ": ")
		call.Header.Set(name, value)
	}
	return call
}

func TestToolReviewOfLargeSuggestionsStaysWithinTheBudget(t *testing.T) {
	const length = 4_000_000
	f := startPlainFirm(t, lab.Config{Memory: nodeBudget, Delays: &lab.Delays{}})
	n, mallory := f.Nodes[0], f.as("mallory", auth.Editor, "*")
	base := f.write(n, "lease", strings.Repeat("<", length))
	for i := range 8 {
		f.definitely(n, mallory, "POST /v1/docs/lease/edits", suggestionToDelete(fmt.Sprint("mallory:", i+1), base, length), 202)
	}
	f.definitely(n, mallory, "GET /v1/docs/lease/suggestions", "", 200)
	call := f.callOfReview(n, mallory, "lease")
	f.wantWithinBudget("one call of the tool review", func() {
		if response, err := f.client.Do(call); err == nil {
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	})
}

func TestToolReviewSaysWhatItHasCut(t *testing.T) {
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	const length = 100_000
	n := f.Nodes[0]
	f.definitely(n, f.admin, "POST /v1/docs/lease/edits", suggestionToDelete("root/1", f.write(n, "lease", strings.Repeat("a", length)), length), 202)
	call := f.callOfReview(n, f.admin, "lease")
	response, err := f.client.Do(call)
	f.must(err)
	if got := f.finish("POST /mcp", response).body; len(got) > length/2 || !strings.Contains(got, `"truncated":true`) {
		t.Errorf("%d bytes: %.300s", len(got), got)
	}
}

func TestReadersSearchMakesNoDocumentRefuseComments(t *testing.T) {
	f := startPlainFirm(t, lab.Config{Memory: nodeBudget, Delays: &lab.Delays{}})
	n, reader := f.Nodes[0], f.as("reader", auth.Reader, "*")
	random, words := rand.New(rand.NewPCG(1, 1)), make([]byte, 4_000_000)
	version := f.write(n, "large", " ")
	for range 8 {
		for i := range words {
			words[i] = "abcdefghijklmnopqrstuvwxyz    "[random.IntN(30)]
		}
		version = f.insert(n, "large", version, 0, string(words))
	}
	comment := func(id string) {
		f.definitely(n, f.admin, "POST /v1/docs/large/comments", fmt.Sprintf(`{"id":%q,"base":%q,"from":0,"to":5,"text":"Why?"}`, id, version), 200)
	}
	comment("root/before")
	for range 5 {
		f.definitely(n, reader, "GET /v1/docs/large/search?q=governing+law", "", 200)
	}
	f.insert(n, "large", version, 0, "x") // The next merge weighs the document again.
	comment("root/after")
}

// JSON makes each of these characters six bytes.
func TestUnreadAnswersOfControlCharactersStayWithinTheBudget(t *testing.T) {
	const piece = 2_000_000
	f := startPlainFirm(t, lab.Config{Memory: nodeBudget, Delays: &lab.Delays{}})
	n, mallory, stingy := f.Nodes[0], f.as("mallory", auth.Editor, "*"), f.stingyTransport()
	version := f.write(n, "lease", " ")
	for i := range 5 {
		edit := fmt.Sprintf(`{"id":"mallory:%d","base":%q,"patches":[{"at":0,"insert":"%s"}]}`, i, version, strings.Repeat(`\u0001`, piece))
		version = f.definitely(n, mallory, "POST /v1/docs/lease/edits", edit, 200).version()
	}
	f.definitely(n, mallory, "POST /v1/docs/lease/edits", suggestionToDelete("mallory:100", version, 2*piece), 202)
	f.definitely(n, mallory, "PUT /v1/docs/lease/versions/a", fmt.Sprintf(`{"version":%q}`, version), 200)
	for _, path := range []string{"/watch", "/watch?from=0", "/structure"} {
		f.definitely(n, mallory, "GET /v1/docs/lease"+path, "", 413)
	}
	for _, path := range []string{"/versions/a", "/suggestions"} {
		ctx, hangUp := context.WithTimeout(t.Context(), 30*time.Second)
		f.wantWithinBudget("unread answers to "+path, func() {
			for range 20 {
				stingy.RoundTrip(f.get(n, mallory, "/v1/docs/lease"+path).WithContext(ctx))
			}
		})
		hangUp()
	}
}

func TestASuggestionHasUpTo2000Patches(t *testing.T) {
	f := startPlainFirm(t, lab.Config{Delays: &lab.Delays{}})
	var patches []string
	for i := range 2001 {
		patches = append(patches, fmt.Sprintf(`{"at":%d,"delete":1,"insert":"b"}`, 2*i))
	}
	base := f.write(f.Nodes[0], "lease", strings.Repeat("a ", len(patches)))
	suggestion := func(patches []string) string {
		return fmt.Sprintf(`{"id":"root/1","base":%q,"mode":"suggest","patches":[%s]}`, base, strings.Join(patches, ","))
	}
	f.definitely(f.Nodes[0], f.admin, "POST /v1/docs/lease/edits", suggestion(patches), 413)
	f.definitely(f.Nodes[0], f.admin, "POST /v1/docs/lease/edits", suggestion(patches[:2000]), 202)
}
