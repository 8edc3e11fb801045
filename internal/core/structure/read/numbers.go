package read

import (
	"maps"
	"slices"
	"sort"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// A numberList says which clauses have each number. It is a sheet's LineMemo, so an edit that types a reference need not count the paragraphs.
// It has a line for each number, in order: the number, and then each clause's ID, or noID.
type numberList string

const (
	noID = "-"
	// unlisted stands for the numbers that depend on more than a LineMemo may, or that are too many to keep.
	unlisted numberList = "?"
	// The lists of a document may take so many bytes, and one more for every two characters. A clause takes about bytesPerListed.
	leastRoomForLists, bytesPerListed = 4 << 10, 16
)

// findClauses gives each citation's number its clauses. It counts the paragraphs only if no version with the same lines has had them counted.
func (c *citing) findClauses() {
	memo := c.Sheet.LineMemo(vocab.CitedPrefix)
	list, isKept := memo.Value()
	if isKept && c.takeClauses(numberList(list)) {
		return
	}
	numbers := map[string]bool{}
	for _, cited := range c.citations {
		numbers[cited.Number] = true
	}
	c.indexNumbers(numbering.MayBeAmong(maps.Keys(numbers)))
	if room := leastRoomForLists + c.Sheet.Len()/2; !isKept && memo.CanKeep() {
		memo.Keep(string(c.listNumbers(room/bytesPerListed)), room)
	}
}

// takeClauses fails if one has no ID, since only its offset can give it one.
func (c *citing) takeClauses(list numberList) bool {
	if list == unlisted {
		return false
	}
	byNumber, ids := map[string][]int{}, []sheet.ID{}
	for _, cited := range c.citations {
		for number := cited.Number; byNumber[number] == nil; number = number[:strings.LastIndex(number, "(")] {
			for id := range strings.FieldsSeq(list.clausesOf(number)) {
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

func (list numberList) clausesOf(number string) (ids string) {
	lineAt := func(at int) (number, ids string) {
		line, _, _ := strings.Cut(string(list[strings.LastIndexByte(string(list[:at]), '\n')+1:]), "\n")
		number, ids, _ = strings.Cut(line, " ")
		return number, ids
	}
	found, ids := lineAt(sort.Search(len(list), func(at int) bool {
		found, _ := lineAt(at)
		return found >= number
	}))
	if found != number {
		return ""
	}
	return ids
}

func (c *citing) listNumbers(mostClauses int) numberList {
	if !c.labelsFollowMarks() {
		return unlisted
	}
	clauses := map[string][]string{}
	for i, label := range c.allLabels() {
		if label.List == nil {
			continue
		}
		if mostClauses--; mostClauses < 0 {
			return unlisted
		}
		// No citation's number has a space.
		if number := c.numberOf(i); number != "" && !strings.ContainsAny(number, " \n") && len(clauses[number]) < mostNamesakes {
			id := string(c.paragraphs[i].ID())
			if id == "" {
				id = noID
			}
			clauses[number] = append(clauses[number], id)
		}
	}
	var list strings.Builder
	for _, number := range slices.Sorted(maps.Keys(clauses)) {
		list.WriteString(number + " " + strings.Join(clauses[number], " ") + "\n")
	}
	return numberList(strings.Clone(list.String()))
}

// labelsFollowMarks is false if an edit within one paragraph could change a label: by moving a field, or by filling one that is not counted while it is empty.
func (d *Document) labelsFollowMarks() bool {
	if len(d.Sheet.Named(listFieldName)) > 0 {
		return false
	}
	all := d.Paragraphs()
	isInList := func(p sheet.Paragraph) bool { return d.Catalog.List(d.Effective(p.Props(), "list")) != nil }
	if last := all[len(all)-1]; last.Props() == "" && isInList(last) {
		return false
	}
	return !slices.ContainsFunc(all, func(p sheet.Paragraph) bool { return isInList(p) && vocab.IsBreak(d.Sheet, p.Mark) })
}
