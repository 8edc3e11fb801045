package bench

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/client"
)

// A fate is what the answers have said of a change.
type fate int

const (
	undecided fate = iota
	applied
	notApplied
)

// A change is a reviewer's suggestion, or a reformatting, with what the watchers have seen of it.
type change struct {
	due   time.Duration
	words string // that it inserts

	mu       sync.Mutex
	fate     fate
	inserted [3][]string // by site, at each sighting
}

func (c *change) end(f fate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fate = f
}

// saw notes an edit that a watcher was sent, if it applies one of the reviewers' changes.
func (rv *reviewers) saw(at *site, edit client.Applied) {
	found, ours := rv.changes.Load(edit.ID)
	if !ours {
		return
	}
	c, inserted := found.(*change), ""
	for _, p := range edit.Patches {
		inserted += p.Insert
	}
	if inserted == "" && c.words != "" { // a second copy of the suggestion
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inserted[at.index] = append(c.inserted[at.index], inserted)
}

// checkChanges requires each watcher to have seen an applied change once, with its words, and no other change at all.
func (rv *reviewers) checkChanges() {
	r := rv.run
	for id, found := range rv.changes.Range {
		c := found.(*change)
		c.mu.Lock()
		for _, m := range r.docs[0].followers() {
			switch seen := c.inserted[m.site.index]; {
			case len(seen) > 1:
				r.fail("applied twice", "%q at %s", id, m.site.name)
			case len(seen) == 1 && c.fate == notApplied:
				r.fail("rejected but applied", "%q at %s", id, m.site.name)
			case len(seen) == 1 && seen[0] != c.words:
				r.fail("wrong words accepted", "%q at %s inserted %q for %q", id, m.site.name, seen[0], c.words)
			case len(seen) == 0 && c.fate == applied && m.nextSkip(c.due) == never:
				r.fail("acknowledged but never seen", "%q at %s", id, m.site.name)
			}
		}
		c.mu.Unlock()
	}
}

// checkLists requires every site to have each comment once, and all to give one version the same structure and the same items to check.
func (rv *reviewers) checkLists(ctx context.Context) {
	r := rv.run
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	version := r.docs[0].followers()[0].lastVersion()
	var structures, toCheck [3][sha256.Size]byte
	err := each(ctx, len(r.sites), func(ctx context.Context, i int) error {
		s := r.sites[i]
		paragraphs, err1 := r.list(ctx, s, "structure", version)
		items, err2 := r.list(ctx, s, "to-check", version)
		comments, err3 := r.list(ctx, s, "comments", version)
		if err := errors.Join(err1, err2, err3); err != nil {
			return err
		}
		structures[i], toCheck[i] = digest(paragraphs), digest(items)
		if i == 0 {
			r.figure("paragraphs", Number(len(paragraphs)))
			r.figure("items_to_check", Number(len(items)))
		}
		return rv.checkComments(s, comments)
	})
	switch {
	case err != nil:
		r.fail("final read", "%v", err)
	case structures[0] != structures[1] || structures[1] != structures[2]:
		r.fail("structures differ", "at version %s", version)
	case toCheck[0] != toCheck[1] || toCheck[1] != toCheck[2]:
		r.fail("lists to check differ", "at version %s", version)
	}
}

func digest(items []json.RawMessage) (sum [sha256.Size]byte) {
	hash := sha256.New()
	for _, item := range items {
		hash.Write(item)
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// list reads all the pages of one of the first document's lists at a site.
func (r *run) list(ctx context.Context, s *site, route, version string) (all []json.RawMessage, err error) {
	for query := "limit=1000&at=" + version; ; {
		var page struct {
			Paragraphs, Items, Comments []json.RawMessage
			Next                        any
		}
		address := r.docs[0].sender(s).url + "/v1/docs/" + r.Doc + "/" + route + "?" + query
		if err := until(ctx, 100*time.Millisecond, func() error { return r.getJSON(ctx, address, &page) }); err != nil {
			return nil, err
		}
		all = append(append(append(all, page.Paragraphs...), page.Items...), page.Comments...)
		switch next := page.Next.(type) {
		case string:
			query = "limit=1000&after=" + url.QueryEscape(next)
		case float64:
			query = fmt.Sprintf("limit=5000&at=%s&from=%.0f", version, next)
		default:
			return all, nil
		}
	}
}

func (rv *reviewers) checkComments(s *site, listed []json.RawMessage) error {
	words := map[string][]string{}
	for _, raw := range listed {
		var c client.Comment
		if err := json.Unmarshal(raw, &c); err != nil {
			return err
		}
		words[c.ID] = append(words[c.ID], c.Text)
	}
	for id, sent := range rv.comments.Range {
		if got := words[id.(string)]; len(got) != 1 || got[0] != sent {
			rv.run.fail("wrong comment", "%s lists %q as %q, and it was %q", s.name, id, got, sent)
		}
	}
	return nil
}

// paragraphs is what the answers of structure and clause have in common.
type paragraphs struct {
	Version    string
	Paragraphs []struct {
		From, To int
		Text     string
	}
}

// check requires the paragraphs to be the lines of a text, which is that of their range.
func (got paragraphs) check(text string) error {
	lines, at := strings.Split(text, "\n"), got.Paragraphs[0].From
	if len(lines) != len(got.Paragraphs) {
		return fmt.Errorf("%d paragraphs cover %d lines", len(got.Paragraphs), len(lines))
	}
	for i, p := range got.Paragraphs {
		if p.Text != lines[i] || p.From != at || p.To != at+utf8.RuneCountInString(p.Text) {
			return fmt.Errorf("it has %+v, and the text at %d is %q", p, at, lines[i])
		}
		at = p.To + 1
	}
	return nil
}

// checkItems holds a page of To check to what can be known without the text: it is in order, with the loose items last.
func checkItems(items []client.ItemToCheck) error {
	for i, item := range items {
		if item.ID == "" || item.Reason == "" {
			return fmt.Errorf("%+v lacks an ID or a reason", item)
		}
		if i > 0 && item.At != nil && (items[i-1].At == nil || *items[i-1].At > *item.At) {
			return fmt.Errorf("%s is out of order", item.ID)
		}
	}
	return nil
}
