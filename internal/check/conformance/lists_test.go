package conformance

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// reviewLists has the fields that these tests read from the lists of a document.
type reviewLists struct {
	Version     string
	Suggestions []struct {
		ID, State string
		Patches   []struct{ Old, New string }
	}
	Conflicts []struct {
		ID, Original string
		From, To     int
		Cut          bool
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

func listAt(t *testing.T, n *lab.Node, name string) (l reviewLists) {
	t.Helper()
	must(t, json.Unmarshal([]byte(want(t, n, "GET /v1/docs/d/"+name+"?fresh=true&limit=1000", "", "200").body), &l))
	return l
}

func stateOf(a answer) string {
	var fields struct{ State string }
	_ = json.Unmarshal([]byte(a.body), &fields)
	return fields.State
}

// createWithText creates the document with a text, and returns its version.
func createWithText(t *testing.T, n *lab.Node, text string) string {
	t.Helper()
	return want(t, n, edits, edit("w:1", create(t, n, "d"), 0, fmt.Sprintf(`{"at":0,"insert":%q}`, text)), "200").Version
}

func textAt(t *testing.T, n *lab.Node) string {
	t.Helper()
	return want(t, n, "GET /v1/docs/d?fresh=true", "", "200").Text
}

func patchJSON(at, length int, insert string) string {
	return fmt.Sprintf(`{"at":%d,"delete":%d,"insert":%q}`, at, length, insert)
}

func proposalJSON(id, base, mode, patch string) string {
	return fmt.Sprintf(`{"id":%q,"base":%q,"mode":%q,"patches":[%s]}`, id, base, mode, patch)
}

// differentWords gives so many different words of eight characters, each with its space.
func differentWords(count int) string {
	var b strings.Builder
	for i := range count {
		fmt.Fprintf(&b, "w%06d ", i)
	}
	return b.String()
}

func restartAllAfter(t *testing.T, c *lab.Cluster, wait time.Duration) {
	time.Sleep(wait)
	c.Nodes.Kill()
	c.Heal()
	must(t, c.Nodes.Start())
	labtest.WaitReady(t, c.Nodes)
}
