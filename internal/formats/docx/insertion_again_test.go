package docx

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
)

func TestAnUndecidedInsertionThatComesBackOtherwiseIsANewSuggestion(t *testing.T) {
	file := func(inserted, note string) []byte {
		return withNotes(listParts(t, "decimal %1.|decimal %1.%2", atLevel(0, plain("Fees."))+inserted+laterClauses), plain(note))
	}
	clause := func(level int, not string) string { return atLevel(level, plain("Audits are ")+not+noted(" free.", 1)) }
	first, inserted := file("", ""), file(clause(0, plain("not")), "At our cost.")
	for name, c := range map[string]struct {
		reply       []byte
		suggestions int
		part, has   string
	}{
		"the same": {inserted, 0, footnotesPart, "At our cost."},
		"level":    {file(clause(1, plain("not")), "At our cost."), 1, mainPart, `<w:ilvl w:val="1"`},
		"look":     {file(clause(0, styledRun("<w:strike/>", "not")), "At our cost."), 1, mainPart, "<w:strike"},
		"note":     {file(clause(0, plain("not")), "At your cost."), 1, footnotesPart, "At your cost."},
	} {
		t.Run(name, func(t *testing.T) {
			n := exchange(t, first, inserted)
			n.send()
			n.want("the new suggestions", n.receive(c.reply).Suggestions, c.suggestions)
			n.want("the changes that are listed", len(n.changes()), 1)
			n.decideAll(review.Accepted)
			n.want("whether the accepted text has "+c.has, strings.Contains(partsOf(t, n.export(true))[c.part], c.has), true)
		})
	}
}
