package conformance

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// One of the paused sites is the deciding one. The last round has no fault, and so three rivals.
func TestOfImportsThatRaceOneMakesTheDocument(t *testing.T) {
	c, a, _ := start(t, lab.Config{})
	texts := []string{"The lease of Quay Street.\n", "The merger of Acme.\n", "The loan to Bolt.\n"}
	var files []string
	for i, text := range texts {
		doc := fmt.Sprint("source", i)
		want(t, a, "POST /v1/docs/"+doc+"/edits", edit("w:1", create(t, a, doc), 0, `{"at":0,"insert":`+strconv.Quote(text)+"}"), "200")
		files = append(files, want(t, a, "GET /v1/docs/"+doc+"/docx", "", "200").body)
	}
	for round, paused := range []int{2, 0, 1, -1} {
		path := fmt.Sprint("/v1/docs/d", round)
		time.Sleep(time.Second)
		if paused >= 0 {
			c.Nodes[paused].Pause()
		}
		answers := make([]answer, len(files))
		var sending sync.WaitGroup
		for i, file := range files {
			if i != paused {
				sending.Go(func() { answers[i] = ask(t, c.Nodes[i], "PUT "+path+"/docx", file) })
			}
		}
		sending.Wait()
		if paused >= 0 {
			c.Nodes[paused].Resume()
		}
		if !slices.ContainsFunc(answers, func(a answer) bool { return a.status == 201 || a.status == 409 }) {
			// On a busy machine all may get 503. One of them then tries again.
			eventually(t, "an import answered", func() bool {
				answers[0] = ask(t, a, "PUT "+path+"/docx", files[0])
				return answers[0].status != 503
			})
		}
		text := want(t, a, "GET "+path+"?fresh=true", "", "200").Text
		kept := slices.Index(texts, text)
		for i, answer := range answers {
			if kept < 0 || answer.status == 201 && i != kept {
				t.Errorf("with site %d paused, the import at site %d got %s, and the document is %q", paused, i, answer.outcome(), text)
			}
		}
	}
}

// The slow site's links are slow enough for view changes, and for nominations to cross. One name in two is also created by a plain PUT.
func TestOfImportsThatRaceBesideASlowSiteOneMakesTheDocument(t *testing.T) {
	c, a, _ := start(t, lab.Config{})
	texts := []string{"The lease of Quay Street.\n", "The merger of Acme.\n", "The loan to Bolt.\n"}
	for round, extra := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 1200 * time.Millisecond} {
		slow := c.Nodes[round : round+1]
		c.Slow(slow, c.Except(slow), extra)
		var answers [12][3]answer
		var sending sync.WaitGroup
		for doc := range answers {
			path := fmt.Sprintf("/v1/docs/d%d-%d", round, doc)
			for i, text := range texts {
				file := wordFileOf(wordParagraph(wordRun(strings.TrimSpace(text))), "")
				sending.Go(func() { answers[doc][i] = ask(t, c.Nodes[i], "PUT "+path+"/docx", file) })
			}
			if doc%2 == 1 {
				sending.Go(func() {
					time.Sleep(time.Duration(doc) * 60 * time.Millisecond)
					ask(t, c.Nodes[doc%3], "PUT "+path, "")
				})
			}
			time.Sleep(100 * time.Millisecond)
		}
		sending.Wait()
		c.Heal()
		for doc := range answers {
			var read answer
			eventually(t, "a fresh read", func() bool {
				read = ask(t, a, fmt.Sprintf("GET /v1/docs/d%d-%d?fresh=true", round, doc), "")
				return read.status != 503
			})
			kept := slices.Index(texts, read.Text)
			for i, answer := range answers[doc] {
				if kept < 0 && read.Text != "" || answer.status == 201 && i != kept || answer.status == 409 && i == kept {
					t.Errorf("with site %d slow, the import at site %d got %s, and the document is %q", round, i, answer.outcome(), read.Text)
				}
			}
		}
	}
}
