//go:build long

package node_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// insertNoise has the first node acknowledge a megabyte in a hundred edits, and returns their length.
func insertNoise(t *testing.T, c labtest.Client, base string, round int) (length int) {
	var batch []string
	for i := range 100 {
		var noise strings.Builder
		for noise.Len() < 10_000 {
			noise.WriteString(rand.Text())
		}
		batch = append(batch, fmt.Sprintf(`{"doc":"deed","id":"bob:%d","base":%q,"patches":[{"at":0,"insert":%q}]}`, 100*round+i, base, &noise))
		length += noise.Len()
	}
	for due := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		got := c.Do(c.Nodes[0], "", "POST /v1/edits", `{"edits":[`+strings.Join(batch, ",")+`]}`)
		if strings.Count(got.Body, `"status":200`) == len(batch) {
			return length
		} else if time.Now().After(due) {
			t.Fatalf("round %d got %v", round, got)
		}
	}
}

// Promise 6. With the third site away nothing is committed until it has arrived, and the receiver asks for it again and again.
func TestEntriesThatAreOnANarrowLineAreNotSentForEachFetch(t *testing.T) {
	c := labtest.StartWithClient(t, lab.Config{Bandwidth: 500e3})
	base := c.Do(c.Nodes[0], "", "PUT /v1/docs/deed", "").Version
	c.Nodes[2].Kill()
	before := c.Carried(c.Nodes[:1], c.Nodes[1:2])
	length := insertNoise(t, c, base, 0) + insertNoise(t, c, base, 1)
	if sent := c.Carried(c.Nodes[:1], c.Nodes[1:2]) - before; sent > 3*int64(length) {
		t.Errorf("%d bytes were sent for %d", sent, length)
	} else {
		t.Logf("%d bytes were sent for %d", sent, length)
	}
}

// returning is a site that has been cut off, and has the text "days". The newest text is "§30 days", but its copy has all that was deleted, and needs over six seconds of the line.
type returning struct {
	labtest.Client
	t                *testing.T
	healed           *lab.Node
	earlier, version string
	edits            int
}

func startReturning(t *testing.T) *returning {
	c := labtest.StartWithClient(t, lab.Config{Bandwidth: 2e6})
	first := c.Nodes[0]
	r := &returning{Client: c, t: t, healed: c.Nodes[2], version: c.Do(first, "", "PUT /v1/docs/deed", "").Version}
	r.edit(first, 0, "days")
	r.want("", "days", false)
	r.earlier = r.version

	r.cutOff()
	for round := range 20 { // These edits are small enough to fill the log, so that a snapshot is needed.
		length := insertNoise(t, c, r.version, round)
		r.version = c.Do(first, "", "GET /v1/docs/deed?to=0", "").Version
		r.edit(first, length, "")
	}
	r.edit(first, 0, "§30 ")
	return r
}

func (r *returning) cutOff() { r.Isolate(lab.Group{r.healed}, lab.Reset) }

func (r *returning) edit(at *lab.Node, deleted int, inserted string) {
	r.t.Helper()
	r.edits++
	body := fmt.Sprintf(`{"id":"ann:%d","base":%q,"patches":[{"at":0,"delete":%d,"insert":%q}]}`, r.edits, r.version, deleted, inserted)
	r.version = r.Want(http.StatusOK, r.Do(at, "", "POST /v1/docs/deed/edits", body)).Version
}

func (r *returning) want(query, text string, stale bool) {
	r.t.Helper()
	for due := time.Now().Add(3 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		got := r.Once(r.healed, "", "GET /v1/docs/deed"+query, "")
		if time.Now().After(due) {
			r.t.Fatalf("after 3 s, a read%s got %v, and not %q", query, got, text)
		} else if got.Version == r.version && got.Text == text && got.Stale == stale {
			return
		}
	}
}

func (r *returning) hasOwnCopy() bool {
	return !statusOf(r.t, r.healed).Shards[mesh.ShardOf("deed")].LacksTexts
}

func (r *returning) wantAfterCut(text string) {
	r.t.Helper()
	if got := r.Do(r.healed, "", "GET /v1/docs/deed", ""); got.Status != http.StatusOK || got.Text != text {
		r.t.Fatalf("a read at the cut-off site got %v, and not %q", got, text)
	}
}

// Promises 3 and 6. Each cut follows an answer at once.
func TestAHealedSiteFeedsWatchersAndTakesEditsBeforeItsCopy(t *testing.T) {
	labtest.Stage(t, "a watch and a prompt edit before the copy has come", func() bool {
		r := startReturning(t)
		defer r.Nodes.Kill()
		r.Heal()
		r.Eventually("a watch that begins with the newest text", func() bool {
			for event, err := range connect(t, r.healed).Watch(within(t, 5*time.Second), "deed", "") {
				return err == nil && event.Text == "§30 days"
			}
			return false
		})
		if r.cutOff(); r.hasOwnCopy() {
			return false
		}
		r.wantAfterCut("days")

		r.Heal()
		text := "§30 days"
		for isPrompt := false; !isPrompt; { // An answer that has waited in vain for the words takes longer than this.
			began := time.Now()
			r.edit(r.healed, 0, "§")
			if text, isPrompt = "§"+text, time.Since(began) < 830*time.Millisecond; isPrompt {
				r.cutOff()
			}
			if r.hasOwnCopy() {
				return false
			}
		}
		r.wantAfterCut(text)
		if got := r.Once(r.healed, "", "GET /v1/docs/deed/search?q=days", ""); got.Status != http.StatusServiceUnavailable {
			t.Fatalf("a search of a text that lacks the client's own edit got %v", got)
		}
		return true
	})
}

// Promises 2 and 6.
func TestAHealedSiteHasTheTextBeforeItsCopyAndKeepsItIfItIsCutOffAgain(t *testing.T) {
	c := startReturning(t)
	healed, earlier, want := c.healed, c.earlier, c.want
	c.Heal()
	want("", "§30 days", false)
	c.edit(c.Nodes[0], 3, "§60")
	want("?fresh=true", "§60 days", false)
	c.cutOff()
	want("", "§60 days", true)
	time.Sleep(3 * time.Second) // A text that was only passed on is let go by now.
	want("?from=1&to=3", "60", true)
	for _, query := range []string{"/search?q=days", "/outline", "/comments", "/suggestions", "/conflicts", "?at=" + earlier} {
		if got := c.Once(healed, "", "GET /v1/docs/deed"+query, ""); got.Status != http.StatusOK || got.Version != earlier || !got.Stale {
			t.Errorf("%s got %v", query, got)
		}
	}
	for event, err := range connect(t, healed).Watch(within(t, 5*time.Second), "deed", "") {
		if err != nil || event.Text != "days" {
			t.Errorf("a watch began with %+v, %v", event, err)
		}
		break
	}
	if c.hasOwnCopy() {
		t.Error("it had its own copy, so this shows nothing")
	}
}

// Promise 3.
func TestASearchAtAHealedSiteNeverGoesBack(t *testing.T) {
	labtest.Stage(t, "a search before the copy has come", func() bool {
		r := startReturning(t)
		defer r.Nodes.Kill()
		search := func() labtest.Reply { return r.Once(r.healed, "", "GET /v1/docs/deed/search?q=days", "") }
		r.Heal()
		r.Eventually("a search of the newest text", func() bool { return search().Version == r.version })
		r.cutOff()
		for due := time.Now().Add(3 * time.Second); time.Now().Before(due); time.Sleep(20 * time.Millisecond) {
			if got := search(); got.Status == http.StatusOK && got.Version != r.version {
				t.Fatalf("a later search got %v", got)
			}
		}
		return !r.hasOwnCopy()
	})
}
