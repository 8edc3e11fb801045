package read

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// A typed reference is plain words, so nothing in the text says which clause it means. Its caption does, if it has one. So does a register,
// written at the import, a turn or a reply, or when a person confirms it, with the number that it gave and the IDs of the clauses which had that.

// TypedReference is the Kind of its item.
const TypedReference = "typed_reference"

// The register of an import is for all that read alike. That of a confirmation is for one paragraph.
func importedKey(c numbering.Citation) string {
	return vocab.CitedPrefix + vocab.Fingerprint(c.Number+" "+c.Caption)
}
func confirmedKey(c numbering.Citation, in sheet.ID) string { return importedKey(c) + "/" + string(in) }

// longestCaption is in characters.
const longestCaption = 102

// citing has a document's typed references, and the indexes of its numbered paragraphs.
type citing struct {
	*Document
	citations           []numbering.Citation
	byNumber, byCaption map[string][]int
}

func (d *Document) citing() *citing {
	if d.typed != nil {
		return d.typed
	}
	c := &citing{Document: d, byNumber: map[string][]int{}, byCaption: map[string][]int{}}
	d.typed = c
	if !slices.ContainsFunc(d.allLabels(), numbering.Label.IsNumber) {
		return c
	}
	whole := d.Sheet.Text(0, d.Sheet.Len())
	c.citations = slices.DeleteFunc(numbering.Citations(whole), func(cited numbering.Citation) bool {
		for id := range vocab.RangesIn(d.Sheet.LookAt(cited.From)) {
			if content := d.Sheet.Content(id); vocab.CodeOf(content) != "" && !vocab.IsLink(content) {
				return true
			}
		}
		return false
	})
	for i := 0; i < len(d.labels) && len(c.citations) > 0; i++ {
		var line string
		line, whole, _ = strings.Cut(whole, "\n")
		if number := c.numberOf(i); number != "" {
			start, _ := sheet.CutRunes(line, longestCaption)
			caption := numbering.CaptionOf(start)
			c.byNumber[number], c.byCaption[caption] = append(c.byNumber[number], i), append(c.byCaption[caption], i)
		}
	}
	delete(c.byCaption, "")
	return c
}

func (c citing) numberOf(i int) string { return numbering.BareNumber(c.labels[i].InFull()) }

// mostNamesakes bounds the clauses with one number that are followed, as where each schedule counts from 1.
const mostNamesakes = 50

// named gives the clauses that it names now, and whether their caption is its own. The "(a)" of "2.2(a)" may be within a paragraph, so it also gives their number.
func (c citing) named(cited numbering.Citation) (number string, clauses []int, hasCaption bool) {
	for number = cited.Number; c.byNumber[number] == nil && strings.Contains(number, "("); {
		number = number[:strings.LastIndex(number, "(")]
	}
	all := c.byNumber[number][:min(len(c.byNumber[number]), mostNamesakes)]
	for _, i := range all {
		if _, found := slices.BinarySearch(c.byCaption[numbering.CaptionOf(cited.Caption)], i); found {
			clauses = append(clauses, i)
		}
	}
	if clauses == nil {
		return number, all, false
	}
	return number, clauses, true
}

// record gives an ID to each clause that needs one.
func (c citing) record(p *sheet.Plan, key string, cited numbering.Citation) {
	value, clauses, _ := c.named(cited)
	for _, i := range clauses {
		id := c.paragraphs[i].ID()
		if id == "" {
			id = vocab.NameParagraph(p, c.paragraphs[i].From)
		}
		value += " " + string(id)
	}
	p.SetValue(key, value)
}

// recordCitations takes them to be right as they are.
func (d *Document) recordCitations(p *sheet.Plan) {
	c := d.citing()
	for _, cited := range c.citations {
		if p.Value(importedKey(cited)) == "" {
			c.record(p, importedKey(cited), cited)
		}
	}
}

// RecordNewCitations takes those that nothing has recorded, and that have no caption, to be right in one state of a plan's document.
// An edit cannot do so, since it would have to count every paragraph.
func RecordNewCitations(p *sheet.Plan, state *sheet.Sheet) {
	c := Open(state).citing()
	for _, cited := range c.citations {
		_, clauses, _ := c.named(cited)
		lacksID := slices.ContainsFunc(clauses, func(i int) bool { return c.paragraphs[i].ID() == "" })
		if cited.Caption == "" && len(clauses) > 0 && !lacksID && p.Value(importedKey(cited)) == "" {
			c.record(p, importedKey(cited), cited)
		}
	}
}

// HasNewCitations reports whether a text has any that RecordNewCitations might record.
func HasNewCitations(s *sheet.Sheet, words string) bool {
	return slices.ContainsFunc(numbering.Citations(words), func(c numbering.Citation) bool { return c.Caption == "" && s.Value(importedKey(c)) == "" })
}

// ConfirmCitation does so for the one at an offset.
func (d *Document) ConfirmCitation(p *sheet.Plan, at int) {
	c := d.citing()
	i, _ := slices.BinarySearchFunc(c.citations, at, func(cited numbering.Citation, at int) int { return cited.From - at })
	c.record(p, confirmedKey(c.citations[i], vocab.NameParagraph(p, at)), c.citations[i])
}

// CitationsToCheck gives the typed references whose clauses have other numbers, or have gone. Their IDs hold for this version only.
func (d *Document) CitationsToCheck() (items []Item) {
	c := d.citing()
	for _, cited := range c.citations {
		number, meant, isWrong := c.meant(cited)
		if !isWrong {
			continue
		}
		it := Item{ID: CitationPrefix + strconv.Itoa(cited.From), Kind: TypedReference, Reason: Renumbered}
		if len(meant) == 1 {
			it.Value, it.TargetAt = c.numberOf(meant[0]), &c.paragraphs[meant[0]].From
		}
		items = append(items, d.itemOn(cited.From, cited.From+len(number), it))
	}
	return items
}

// CitationPrefix begins the ID of such an item.
const CitationPrefix = "typed-"

// meant gives the clauses that it should name instead, if it is wrong.
func (c citing) meant(cited numbering.Citation) (number string, clauses []int, isWrong bool) {
	number, _, hasCaption := c.named(cited)
	if hasCaption {
		return number, nil, false
	}
	recorded := strings.Fields(cmp.Or(c.Sheet.Value(confirmedKey(cited, c.ParagraphAt(cited.From).ID())), c.Sheet.Value(importedKey(cited))))
	if len(recorded) == 0 {
		clauses = c.byCaption[numbering.CaptionOf(cited.Caption)]
		return number, clauses, len(clauses) > 0
	}
	for _, id := range recorded[1:] {
		p, found := c.Find(sheet.ID(id))
		switch i := c.IndexAt(p.From); {
		case !found || c.numberOf(i) == "":
			isWrong = true
		case c.numberOf(i) != recorded[0]:
			clauses, isWrong = append(clauses, i), true
		}
	}
	return recorded[0], clauses, isWrong
}
