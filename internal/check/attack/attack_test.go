package attack

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// The full attacks are "make attacks". These judge no times, and so pass on a busy machine.
func TestTheBystanderLosesNothingAndTheAttackerIsRevoked(t *testing.T) {
	for _, name := range []string{"refused-edits", "refill", "heavy-restart"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			attack := All[slices.IndexFunc(All, func(a Attack) bool { return a.Name == name })]
			result, err := Run(t.Context(), attack, Options{Binary: labtest.Binary(t), Dir: t.TempDir(), Memory: 512e6, Duration: 3 * time.Second})
			if err != nil || len(result.Broken) > 0 {
				t.Errorf("%v %q", err, result.Broken)
			}
		})
	}
}

func startSmall(t *testing.T) (mallory, alice *client) {
	t.Parallel()
	cluster := labtest.Start(t, lab.Config{Memory: memory.Least, Secure: true, Delays: &lab.Delays{}})
	return newClient(cluster, "mallory", auth.Editor), newClient(cluster, "alice", auth.Editor)
}

func want(t *testing.T, what string, a answer, status int, detail string) {
	t.Helper()
	if a.status != status || !strings.Contains(a.Detail, detail) {
		t.Fatalf("%s: got %d %q, want %d %q", what, a.status, a.Detail, status, detail)
	}
}

func TestWhatCanNeverFitGets413(t *testing.T) {
	c, _ := startSmall(t)
	ctx, doc := t.Context(), "doc"
	a := c.create(ctx, 0, doc)
	want(t, "a body beyond the budget", c.edit(ctx, 0, doc, a.Version, insertion(strings.Repeat("x", pasteBytes))), 413, "split it")
	want(t, "too many patches", c.edit(ctx, 0, doc, a.Version, strings.Repeat(`{"at":0},`, 200_000)+`{"at":0}`), 413, "patches")

	const size = 4_000_000
	braces := insertion(strings.Repeat("{", size)) // These are not patches.
	pastes := 0
	for ; a.ok() && pastes < 20; pastes++ {
		if a = c.edit(ctx, 0, doc, a.Version, braces); a.ok() {
			a = c.edit(ctx, 0, doc, a.Version, deletion(size))
		}
	}
	want(t, "pastes into an empty document", a, 413, "deleted text")
	if pastes < 3 {
		t.Errorf("paste %d was refused already", pastes)
	}
	now := c.insist(ctx, 0, "GET /v1/docs/"+doc, nil)
	want(t, "typing afterwards", c.edit(ctx, 0, doc, now.Version, insertion("x")), 200, "")

	long := c.grow(ctx, "long", braces, 3)
	want(t, "naming 12 MB", c.insist(ctx, 0, "PUT /v1/docs/long/versions/a", fmt.Appendf(nil, `{"version":%q}`, long[3])), 413, "name a version")
	want(t, "naming 4 MB", c.insist(ctx, 0, "PUT /v1/docs/long/versions/a", fmt.Appendf(nil, `{"version":%q}`, long[1])), 200, "")
}

func TestUnreadAnswersCountAgainstTheirReaderAlone(t *testing.T) {
	mallory, alice := startSmall(t)
	ctx := t.Context()
	mallory.grow(ctx, "long", insertion(noise(5_000_000)), 3)
	alice.grow(ctx, "short", insertion(noise(1_000_000)), 1)
	var unread []*http.Response
	for refused := false; !refused; {
		response, err := mallory.open(ctx, 0, fmt.Sprint("GET /v1/docs/long?from=", 1+len(unread)), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		refused = response.StatusCode == http.StatusServiceUnavailable
		if unread = append(unread, response); len(unread) > 2 {
			t.Fatal("a node with 28 MB for answers holds two of 15 MB for one reader")
		}
	}
	want(t, "another's read", alice.insist(ctx, 0, "GET /v1/docs/short", nil), 200, "")
	unread[0].Body.Close()
	want(t, "a read once the first is given up", mallory.insist(ctx, 0, "GET /v1/docs/long?from=9", nil), 200, "")
}

func TestSuggestionsCountTheWordsThatTheyKeep(t *testing.T) {
	c, _ := startSmall(t)
	ctx := t.Context()
	base := c.grow(ctx, "long", insertion(noise(suggestedBytes)), 1)[1]
	response, err := c.open(ctx, 0, "POST /v1/edits", c.suggestionsOfAll("long", base, 100))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if results, _ := io.ReadAll(response.Body); !strings.Contains(string(results), "memory for large answers") {
		t.Errorf("a node with 28 MB for answers began 100 suggestions of 4 MB: %.300s", results)
	}
}

func TestLogsThatFilledTheirMemoryGiveItBack(t *testing.T) {
	c, _ := startSmall(t)
	const docs, edits = 12, 8 // Nearly three times the logs' share.
	for n := range docs {
		if versions := c.grow(t.Context(), fmt.Sprint("logged-", n), insertion(noise(logEditBytes)), edits); len(versions) <= edits {
			t.Fatalf("document %d took only %d edits:\n%s", n, len(versions)-1, c.listRefusals())
		}
	}
}
