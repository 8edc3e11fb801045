package reviews

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
)

// searchedAround is the characters on either side of some words in which another clause's words are looked for.
const searchedAround = 64 << 10

// holdsAnotherClause reports whether the place of some words now has a line that stood elsewhere at the base.
// That line is no rewording of them, so an agent must not be told to try again on it. A paragraph that has kept its ID costs no search.
func holdsAnotherClause(base, now *sheet.Sheet, was, is review.Range) bool {
	if is.From == is.To {
		return false
	}
	own := slices.Collect(base.Paragraphs(was.From, max(was.From, was.To-1)))
	ids, words := map[sheet.ID]bool{}, map[string]bool{}
	for line := range now.Paragraphs(is.From, min(is.To, is.From+maxWording)-1) {
		id := line.ID()
		if id != "" && slices.ContainsFunc(own, func(p sheet.Paragraph) bool { return p.Has(id) }) {
			continue
		}
		ids[id], words[now.Text(line.From, min(line.To, line.From+searchedAround))] = true, true
	}
	delete(ids, "")
	delete(words, "")
	if len(ids) > 0 {
		for line := range base.Paragraphs(0, base.Len()) {
			if ids[line.ID()] {
				return true
			}
		}
	}
	if len(words) == 0 {
		return false
	}
	from, to := own[0].From, own[len(own)-1].To
	for line := range strings.SplitSeq(base.Text(from, min(to, from+maxWording)), "\n") {
		delete(words, line)
	}
	others := base.Text(max(0, from-searchedAround), from) + base.Text(to, min(base.Len(), to+searchedAround))
	for line := range strings.SplitSeq(others, "\n") {
		if words[line] {
			return true
		}
	}
	return false
}
