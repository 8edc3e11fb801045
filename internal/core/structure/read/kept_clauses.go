package read

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
)

// noID stands for a clause that has none, in the keptCount that gives each number the IDs of its clauses.
const noID = "-"

// findClauses gives each citation's number its clauses. It counts the paragraphs only if no version with the same lines has had them counted.
func (c *citing) findClauses() {
	memo := memoOf(c.Sheet, "clauses")
	count, isKept := memo.Value()
	if isKept && !slices.ContainsFunc(c.citations, numbering.Citation.IsRelative) && c.takeClauses(keptCount(count)) {
		return
	}
	numbers := map[string]bool{}
	for _, cited := range c.citations {
		numbers[cited.Number] = true
	}
	c.indexNumbers(numbering.MayBeAmong(maps.Keys(numbers)))
	if isKept || !memo.CanKeep() || memo.IsPast() { // To keep a count takes twice as long as to make one.
		return
	}
	namesakes := map[string]int{}
	c.keepCount(memo, func(i int) (numbers []string, id string) {
		numbers = slices.DeleteFunc(c.namesOf(i), func(number string) bool {
			namesakes[number]++
			return namesakes[number] > mostNamesakes
		})
		return numbers, cmp.Or(string(c.paragraphs[i].ID()), noID)
	})
}

// takeClauses fails if one has no ID, since only its offset can give it one.
func (c *citing) takeClauses(count keptCount) bool {
	if count == unkept {
		return false
	}
	byNumber, ids := map[string][]int{}, []sheet.ID{}
	for _, cited := range c.citations {
		for number := cited.Number; byNumber[number] == nil; number = number[:strings.LastIndex(number, "(")] {
			for id := range strings.FieldsSeq(count.valuesOf(number)) {
				if id == noID {
					return false
				}
				byNumber[number], ids = append(byNumber[number], len(ids)), append(ids, sheet.ID(id))
			}
			if byNumber[number] != nil || !strings.Contains(number, "(") {
				break
			}
		}
	}
	c.byNumber, c.listed = byNumber, ids
	return true
}
