package read

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
)

// mostItems bounds the paragraphs between an item and the clause that holds it, or a reference to it by its letter alone.
const mostItems = 100

// namesOf gives the numbers by which a reference may cite a paragraph. The first is as its label has it.
func (c citing) namesOf(i int) (names []string) {
	label, number := c.labels[i], c.numberOf(i)
	if number == "" {
		return nil
	} else if numbering.IsCitable(number) && !strings.HasSuffix(number, ".0") { // Most are, and need no more work.
		return []string{number}
	}
	cited := label.Cited()
	names = []string{number, cited}
	if label.Level == 0 && label.IsItem() { // Its list does not know which clause holds it.
		own := "(" + strings.Trim(cited, "()") + ")"
		for k := i - 1; k >= max(0, i-mostItems); k-- {
			if above := c.labels[k]; above.IsNumber() && !(above.IsItem() && (above.Level == 0 || above.List.Levels[above.Level].Format == label.List.Levels[0].Format)) {
				names = append(names, above.Cited()+own)
				break
			}
		}
	}
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}

// hasNumber reports whether a reference with a number may mean a paragraph. One such as "(b)" gives only the end of its number.
func (c citing) hasNumber(i int, number string) bool {
	if c.numberOf(i) == number {
		return true
	}
	return slices.ContainsFunc(c.namesOf(i), func(name string) bool {
		return name == number || strings.HasPrefix(number, "(") && strings.HasSuffix(name, number)
	})
}

// nearestItems gives the last paragraph up to a relative reference that has its number, and the first behind it.
func (c citing) nearestItems(cited numbering.Citation) (clauses []int) {
	own := c.IndexAt(cited.From)
	for _, way := range []struct{ first, step int }{{own, -1}, {own + 1, 1}} {
		for n, i := 0, way.first; n < mostItems && 0 <= i && i < len(c.labels); n, i = n+1, i+way.step {
			if c.labels[i].IsNumber() && c.hasNumber(i, cited.Number) {
				clauses = append(clauses, i)
				break
			}
		}
	}
	return clauses
}

// titleOf gives the first line that has words, if that is short enough to be a title.
func titleOf(s *sheet.Sheet) func() string {
	const longestTitle = 100
	return func() string {
		title, _, isWhole := strings.Cut(strings.TrimSpace(s.Text(0, min(s.Len(), longestTitle))), "\n")
		if !isWhole {
			return ""
		}
		return title
	}
}
