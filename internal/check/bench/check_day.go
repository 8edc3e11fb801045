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
	if asked := sent.(rewrite); inserted != asked.new || !isSubsequence(deleted, asked.old) {
		w.run.fail("wrong replace", "%s at %s put %q for %q, and was asked for %+v", edit.ID, m.site.name, inserted, deleted, asked)
	}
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
