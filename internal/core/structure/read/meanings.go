package read

import (
	"cmp"
	"iter"
	"maps"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
)

// Meanings is for the plan of a suggestion, whose clauses may be renumbered while it waits. It has a line for each reference that has no record.
// The acceptance of plain patches draws its own IDs, so a clause that those add is known by its place among them.
func Meanings(p *sheet.Plan, isPlain bool) string {
	typed, _ := typedBy(p)
	c, base := unrecordedAmong(p.Sheet, typed, isPlain), sheet.NewPlan(p.Base(), "", 0)
	if len(c.citations) == 0 {
		return ""
	}
	places := map[sheet.ID]string{}
	for place, at := range writtenLines(p) {
		places[c.paragraphs[c.IndexAt(at)].ID()] = place
	}
	var lines strings.Builder
	for _, cited := range c.citations {
		meaning := strings.Fields(c.presentMeaning(cited))
		for i := 1; i < len(meaning); i++ {
			if id := sheet.ID(meaning[i]); isPlain && c.listed == nil && base.Uses(id) == 0 {
				if meaning[i] = places[id]; meaning[i] == "" {
					meaning = nil
				}
			}
		}
		if len(meaning) > 0 {
			lines.WriteString(cited.Number + " " + strings.Join(meaning, " ") + "\n")
		}
	}
	return lines.String()
}

// meaningsIn is for the plan that accepts that suggestion. It gives the record of each number.
func meaningsIn(p *sheet.Plan, meanings string) map[string]string {
	if meanings == "" {
		return nil
	}
	meant, offsets := map[string]string{}, maps.Collect(writtenLines(p))
	for line := range strings.Lines(meanings) {
		number, record, _ := strings.Cut(strings.TrimSpace(line), " ")
		meaning := strings.Fields(record)
		for i := 1; i < len(meaning); i++ {
			if at, isPlace := offsets[meaning[i]]; isPlace { // Any that is left names no clause, and so is listed.
				meaning[i] = cmp.Or(string(p.ParagraphAt(at).ID()), meaning[i])
			}
		}
		meant[number] = strings.Join(meaning, " ")
	}
	return meant
}

// writtenLines yields a name that no ID can be, and an offset, for the lines before and behind each \n that a plan writes.
func writtenLines(p *sheet.Plan) iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		count, growth := 0, 0
		for _, patch := range p.Patches() {
			at := patch.At + growth
			for _, char := range patch.Insert {
				if at++; char != '\n' {
					continue
				}
				if count++; count > mostNoted || !yield("<"+strconv.Itoa(count), at-1) || !yield(">"+strconv.Itoa(count), at) {
					return
				}
			}
			growth = at - patch.At - patch.Delete
		}
	}
}
