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

// Promises 2 and 6. The text is a few words, but its copy has all that was deleted, and needs over six seconds of the line.
func TestAHealedSiteHasTheTextBeforeItsCopyAndKeepsItIfItIsCutOffAgain(t *testing.T) {
	c := labtest.StartWithClient(t, lab.Config{Bandwidth: 2e6})
	first, healed := c.Nodes[0], c.Nodes[2]
	version, edits := c.Do(first, "", "PUT /v1/docs/deed", "").Version, 0
	edit := func(deleted int, inserted string) {
		edits++
		body := fmt.Sprintf(`{"id":"ann:%d","base":%q,"patches":[{"at":0,"delete":%d,"insert":%q}]}`, edits, version, deleted, inserted)
		version = c.Want(http.StatusOK, c.Do(first, "", "POST /v1/docs/deed/edits", body)).Version
	}
	want := func(query, text string, stale bool) {
		t.Helper()
		for due := time.Now().Add(3 * time.Second); ; time.Sleep(20 * time.Millisecond) {
			got := c.Once(healed, "", "GET /v1/docs/deed"+query, "")
			if time.Now().After(due) {
				t.Fatalf("after 3 s, a read%s got %v, and not %q", query, got, text)
			} else if got.Version == version && got.Text == text && got.Stale == stale {
				return
			}
		}
	}
	edit(0, "days")
	want("", "days", false)
	earlier := version

	c.Isolate(lab.Group{healed}, lab.Reset)
	for round := range 20 { // These edits are small enough to fill the log, so that a snapshot is needed.
		length := insertNoise(t, c, version, round)
		version = c.Do(first, "", "GET /v1/docs/deed?to=0", "").Version
		edit(length, "")
	}
	edit(0, "§30 ")

	c.Heal()
	want("", "§30 days", false)
	edit(3, "§60")
	want("?fresh=true", "§60 days", false)
	c.Isolate(lab.Group{healed}, lab.Reset)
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
	if !statusOf(t, healed).Shards[mesh.ShardOf("deed")].LacksTexts {
		t.Error("it had its own copy, so this shows nothing")
	}
}
