package conformance

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/lab"
)

// knownLists has the fields that these tests read from the lists of a document.
type knownLists struct {
	Version     string
	Suggestions []struct {
		ID, State string
		Patches   []struct{ Old, New string }
	}
	Conflicts []struct {
		ID, Original string
		From, To     int
		Rivals       []struct{ ID, Text string }
	}
	Comments []struct {
		ID, Quote string
		From, To  int
	}
	Entries []struct {
		ID      string
		Time    time.Time
		Patches []struct{ Deleted, Inserted string }
	}
	Passages []struct {
		From, To int
		Author   string
	}
}

func knownList(t *testing.T, n *lab.Node, name string) (l knownLists) {
	t.Helper()
	must(t, json.Unmarshal([]byte(want(t, n, "GET /v1/docs/d/"+name+"?fresh=true&limit=1000", "", "200").body), &l))
	return l
}

func knownState(a answer) string {
	var fields struct{ State string }
	_ = json.Unmarshal([]byte(a.body), &fields)
	return fields.State
}

// knownWrite creates the document with a text, and returns its version.
func knownWrite(t *testing.T, n *lab.Node, text string) string {
	t.Helper()
	return want(t, n, edits, edit("w:1", create(t, n, "d"), 0, fmt.Sprintf(`{"at":0,"insert":%q}`, text)), "200").Version
}

func knownText(t *testing.T, n *lab.Node) string {
	t.Helper()
	return want(t, n, "GET /v1/docs/d?fresh=true", "", "200").Text
}

func knownPatch(at, length int, insert string) string {
	return fmt.Sprintf(`{"at":%d,"delete":%d,"insert":%q}`, at, length, insert)
}

func knownProposal(id, base, mode, patch string) string {
	return fmt.Sprintf(`{"id":%q,"base":%q,"mode":%q,"patches":[%s]}`, id, base, mode, patch)
}

// knownWords gives so many different words of eight characters, each with its space.
func knownWords(count int) string {
	var b strings.Builder
	for i := range count {
		fmt.Fprintf(&b, "w%06d ", i)
	}
	return b.String()
}

// knownRace sends two requests to two sites just as the third is lost, so that both may be kept under their one ID.
func knownRace(t *testing.T, c *lab.Cluster, first, second string) (answers [2]answer) {
	time.Sleep(time.Second)
	c.Nodes[2].Pause()
	var sending sync.WaitGroup
	for i, body := range []string{first, second} {
		sending.Go(func() {
			if i == 1 && strings.Contains(first, `"if_unchanged"`) && strings.Contains(second, `"suggest"`) {
				time.Sleep(90 * time.Millisecond) // A rewrite is logged only after a round trip.
			}
			eventually(t, "an answer", func() bool {
				answers[i] = ask(t, c.Nodes[i], edits, body)
				return answers[i].status != 503 && (knownState(answers[i]) != "pending" || strings.Contains(body, `"suggest"`))
			})
		})
	}
	sending.Wait()
	c.Nodes[2].Resume()
	return answers
}
