package bench

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/client"
)

// searchPage is how many matches a search gives unless it is asked for another number.
const searchPage = 10

// checkMatches holds a search's answer to what can be known without the text. The words are in lower case.
func checkMatches(found client.Found, words string) error {
	if len(found.Matches) != min(found.Total, searchPage) {
		return fmt.Errorf("%d matches are listed of %d", len(found.Matches), found.Total)
	}
	end := 0
	for _, m := range found.Matches {
		if strings.ToLower(m.Text) != words || m.From < end || m.To-m.From != utf8.RuneCountInString(words) {
			return fmt.Errorf("%+v is not a match, or is out of order", m)
		}
		end = m.To
	}
	return nil
}

// checkAgainstScan holds a search's answer to the whole text.
func checkAgainstScan(found client.Found, words, text string) error {
	if total := strings.Count(strings.ToLower(text), words); total != found.Total {
		return fmt.Errorf("it found %d matches, and the text has %d", found.Total, total)
	}
	for _, m := range found.Matches {
		if !holds(text, m.From, m) {
			return fmt.Errorf("the text does not have %+v", m)
		}
	}
	return nil
}

// holds reports whether a text has a match, with its context, at an offset.
func holds(text string, at int, m client.Match) bool {
	i := byteOffset([]byte(text), at)
	return strings.HasSuffix(text[:i], m.Before) && strings.HasPrefix(text[i:], m.Text+m.After)
}

// checkReplace requires an edit that a watcher is about to apply, if it is an agent's replace, to insert the new
// words and to delete nothing but the quotation. Others may have deleted some of that already, or typed into it.
// That holds with if_unchanged too, for edits that the deciding site had not seen.
func (w *workday) checkReplace(m *mirror, edit client.Applied) {
	sent, isReplace := w.tasks.sent.Load(edit.ID)
	if !isReplace || len(edit.Patches) == 0 {
		return
	}
	var deleted, inserted string
	for _, p := range edit.Patches {
		deleted += m.text.slice(p.At, p.Delete)
		inserted += p.Insert
	}
	asked := sent.(rewrite)
	right := inserted == asked.new
	if asked.guarded {
		right = isSubsequence(inserted, asked.new) && asked.isTrimmedIn(m.text, edit.Patches)
	}
	if !right || !isSubsequence(deleted, asked.old) {
		w.run.fail("wrong replace", "%s at %s put %q for %q, and was asked for %+v", edit.ID, m.site.name, inserted, deleted, asked)
	}
}

// isTrimmedIn reports whether patches that lie within the old words turn them into the new ones, and spare the words that both begin and end with.
// Where an edit that met this one has broken up the old words, there is nothing to compare.
func (r rewrite) isTrimmedIn(text *rope, patches []client.Patch) bool {
	length, first, last := utf8.RuneCountInString(r.old), patches[0], patches[len(patches)-1]
	from, to := max(0, last.At+last.Delete-length), min(text.length, first.At+length)
	before, _, intact := strings.Cut(text.slice(from, max(0, to-from)), r.old)
	if !intact {
		return true
	}
	start := from + utf8.RuneCountInString(before)
	var changes []redlineChange
	for _, p := range patches {
		changes = append(changes, redlineChange{p.At - start, text.slice(p.At, p.Delete), p.Insert})
	}
	trimmed := start < first.At && last.At+last.Delete < start+length
	return explains(changes, r.old, r.new) && (trimmed || !r.keepsEnds)
}

// checkWording requires an outdated answer to quote what a read finds in that place at its version.
func (r *run) checkWording(e *edit, answer decision) {
	current := answer.Current
	if current == nil { // A site leaves it out if it cannot read the text just then.
		r.retries.count("an outdated answer had no wording")
		return
	}
	r.audits.Go(func() {
		var read client.Document
		line := fmt.Sprintf("GET /v1/docs/%s?at=%s&from=%d&to=%d", e.doc.name, answer.Version, current.From, current.To)
		if r.call(e.doc, e.home, line, nil, &read) && read.Text != current.Text {
			r.fail("wrong wording", "%s was answered with %+v, and a read gives %q", e.id, *current, read.Text)
		}
	})
}

func isSubsequence(part, whole string) bool {
	for _, c := range part {
		var found bool
		if _, whole, found = strings.Cut(whole, string(c)); !found {
			return false
		}
	}
	return true
}

type redlineChange struct {
	At                int
	Deleted, Inserted string
}

// explains reports whether a redline's changes turn one text into another.
func explains(changes []redlineChange, old, new string) bool {
	rest, at := []byte(old), 0
	var result strings.Builder
	for _, c := range changes {
		kept := byteOffset(rest, c.At-at)
		result.Write(rest[:kept])
		result.WriteString(c.Inserted)
		end := kept + len(c.Deleted)
		if end > len(rest) || string(rest[kept:end]) != c.Deleted {
			return false
		}
		rest, at = rest[end:], c.At+utf8.RuneCountInString(c.Deleted)
	}
	result.Write(rest)
	return result.String() == new
}
