// Package rewrite is the one rule for edits whose author sees only the flat text. It runs once, when such an edit is
// admitted, and plans the whole sheet that the patches leave. It never changes what they delete or insert.
//
//  1. New words look like the first that they replace, or else like their neighbour (look.go). If no patch deletes
//     several looks or an object's character, and none deletes or writes a \n, that is all.
//  2. Each new line gets a parent: the old line that it comes from (parents.go). Cells stay where they are (cells.go).
//  3. Each parent is compared by words with its lines (align.go, twins.go). Equal words keep their looks and objects.
//     The line with the parent's earliest words is its heir, and keeps its ID. New lines beside a heading follow its clause (clauses.go).
//  4. An object whose word has gone moves to the end of the changed words, and is unsure. If its paragraph has gone,
//     it is loose, and so is a note whose words nothing replaced (objects.go). No object is ever destroyed.
//  5. Whatever the words do not prove is listed (certainty.go, rivals.go). So is a link or a field that is left without words (ranges.go).
//  6. A table's lines make whole rows where they can. Any other row whose cells are not proven is listed (rows.go, seating.go, spans.go).
package rewrite

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Apply makes plain patches in a plan. They are sorted, do not overlap, and lie within its text.
// New words are in no comment, even where they read as its own did.
func Apply(p *sheet.Plan, patches []text.Patch) { apply(p, patches, true) }

// ApplyAsSeen leaves out step 6. It is for a person who sees the cells, and whose editor must be able to undo all that the patches do.
func ApplyAsSeen(p *sheet.Plan, patches []text.Patch) { apply(p, patches, false) }

func apply(p *sheet.Plan, patches []text.Patch, mendsRows bool) {
	p.Showing(vocab.WithoutComments(p.Base()))
	defer p.Showing(nil)
	patches = joinTouching(patches)
	looks, areSimple := make([]text.Look, len(patches)), true
	for i, patch := range patches {
		look, deletedLooks := lookOfInsert(p.Sheet, patch)
		looks[i], areSimple = look, areSimple && deletedLooks <= 1 && isSimple(p.Sheet, patch)
	}
	ranges := readRanges(p.Sheet, patches, looks)
	if areSimple {
		splice(p, patches, looks)
	} else {
		follow(p, patches, looks, mendsRows)
	}
	ranges.mend(p, patches)
}

// ApplyAlong is for a writer who wrote whole passages anew, though only what differs is to change. The rule is given what was written.
// The plan that it returns gets the same sheet by the trimmed patches. Those keep more characters, and so more of the comments on them.
func ApplyAlong(p *sheet.Plan, written, trimmed []text.Patch) *sheet.Plan {
	if Apply(p, written); slices.Equal(written, trimmed) {
		return p
	}
	p.Showing(vocab.WithoutComments(p.Base()))
	along := p.Along(trimmed)
	along.Showing(nil)
	return along
}

// ApplyCompared is for patches that come from comparing two texts. What they keep proves nothing, so all their lines,
// from the first to the last, count as written anew.
func ApplyCompared(p *sheet.Plan, patches []text.Patch) *sheet.Plan {
	last := patches[len(patches)-1]
	whole := Whole(p.Sheet, p.ParagraphAt(patches[0].At).From, p.ParagraphAt(last.At+last.Delete).To, patches)
	return ApplyAlong(p, []text.Patch{whole}, patches)
}

// Whole is the patch that replaces the characters [from, to) by what some patches among them leave.
func Whole(s *sheet.Sheet, from, to int, patches []text.Patch) text.Patch {
	var words strings.Builder
	rest, passed := s.Text(from, to), from
	for _, patch := range patches {
		kept, behind := sheet.CutRunes(rest, patch.At-passed)
		words.WriteString(kept)
		words.WriteString(patch.Insert)
		_, rest = sheet.CutRunes(behind, patch.Delete)
		passed = patch.At + patch.Delete
	}
	return text.Patch{At: from, Delete: to - from, Insert: words.String() + rest}
}

// follow is steps 2 to 6.
func follow(p *sheet.Plan, patches []text.Patch, looks []text.Look, mendsRows bool) {
	g, found := grainOf(p.Sheet, patches)
	var c *change
	if found {
		c = readChange(p.Sheet, patches, g)
	}
	if mendsRows && (!found || slices.ContainsFunc(c.old.lines, func(l line) bool { return pathOf(l.mark) != "" })) {
		defer mendRows(p, readBands(p.Sheet, patches))
	}
	if !found {
		followLines(p, patches, looks)
		return
	}
	c.findParents()
	c.findTwins()
	c.findHeirs()
	c.findPossibleRows()
	splice(p, patches, looks)
	c.keepLooks(p)
	c.keepParagraphs(p)
	c.shapeClauses(p)
	if mendsRows {
		c.listPossibleLastRows(p)
	}
	c.keepObjects(p)
	c.keepForeseen(p)
}

// joinTouching also drops the patches that do nothing.
func joinTouching(patches []text.Patch) (joined []text.Patch) {
	for len(patches) > 0 {
		patch, n := patches[0], 1
		for ; n < len(patches) && patches[n].At == patch.At+patch.Delete; n++ {
			patch.Delete += patches[n].Delete
		}
		if n > 1 {
			var insert strings.Builder
			for _, part := range patches[:n] {
				insert.WriteString(part.Insert)
			}
			patch.Insert = insert.String()
		}
		if patches = patches[n:]; patch.Delete > 0 || patch.Insert != "" {
			joined = append(joined, patch)
		}
	}
	return joined
}

func isSimple(s *sheet.Sheet, patch text.Patch) bool {
	from, to := patch.At, patch.At+patch.Delete
	if strings.Contains(patch.Insert, "\n") {
		return false
	}
	return from == to || len(s.ObjectsOn(from, to)) == 0 && !strings.Contains(s.Text(from, to), "\n")
}

func splice(p *sheet.Plan, patches []text.Patch, looks []text.Look) {
	shift := 0
	for i, patch := range patches {
		p.Replace(patch.At+shift, patch.At+shift+patch.Delete, sheet.Words(patch.Insert, looks[i]))
		shift += utf8.RuneCountInString(patch.Insert) - patch.Delete
	}
}
