package read

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// A typed reference is plain words, so nothing in the text says which clause it means. Its caption does, if it has one. So does a register,
// written by the import, the edit or the turn that first has it, or when a person confirms it, with the number that it gave and the IDs of the clauses which had that.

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
	citations []numbering.Citation
	end       int // up to which those were sought
	byNumber  map[string][]int
	listed    []sheet.ID // unless it is nil, the paragraphs have not been read, and the indexes are of these
}

// idOf is "" if the clause with an index has none.
func (c citing) idOf(i int) sheet.ID {
	if c.listed != nil {
		return c.listed[i]
	}
	return c.paragraphs[i].ID()
}

func (d *Document) citing() *citing { return d.citingUpTo(d.Sheet.Len()) }

// citingUpTo has the references up to the end of a paragraph, and the clauses of the whole text.
func (d *Document) citingUpTo(end int) *citing {
	if d.typed == nil {
		d.typed = &citing{Document: d, end: -1}
	}
	c := d.typed
	if c.end == end || !slices.ContainsFunc(d.allLabels(), numbering.Label.IsNumber) {
		return c
	}
	c.end, c.citations = end, d.outsideFields(numbering.Citations(d.Sheet.Text(0, end), titleOf(d.Sheet)), end)
	if len(c.citations) > 0 && c.byNumber == nil {
		c.indexNumbers(func(numbering.Label) bool { return true })
	}
	return c
}

// indexNumbers fills byNumber with the wanted labels.
func (c *citing) indexNumbers(isWanted func(numbering.Label) bool) {
	c.byNumber = map[string][]int{}
	for i, label := range c.allLabels() {
		if !isWanted(label) {
			continue
		}
		for _, name := range c.namesOf(i) {
			c.byNumber[name] = append(c.byNumber[name], i)
		}
	}
}

// captionOf is that of the paragraph with an index.
func (c citing) captionOf(i int) string {
	p := c.paragraphs[i]
	return numbering.CaptionOf(c.Sheet.Text(p.From, min(p.To, p.From+longestCaption)))
}

// withCaption gives the indexes of the numbered paragraphs that have a reference's. It reads the start of them all, but only once.
func (c citing) withCaption(cited numbering.Citation) []int {
	caption := numbering.CaptionOf(cited.Caption)
	if caption == "" {
		return nil
	}
	if c.byCaption == nil {
		c.Document.byCaption = map[string][]int{}
		for i := range c.labels {
			if c.numberOf(i) != "" {
				own := c.captionOf(i)
				c.byCaption[own] = append(c.byCaption[own], i)
			}
		}
	}
	return c.byCaption[caption]
}

// outsideFields takes citations that lie in order, before an offset.
func (d *Document) outsideFields(all []numbering.Citation, end int) []numbering.Citation {
	if len(all) == 0 {
		return nil
	}
	ranges, reached := d.rangesUpTo(end), 0
	return slices.DeleteFunc(all, func(cited numbering.Citation) bool {
		for ; len(ranges) > 0 && ranges[0].From <= cited.From; ranges = ranges[1:] {
			if ranges[0].To > cited.From && isComputing(d.Content(ranges[0].ID)) {
				reached = max(reached, ranges[0].To)
			}
		}
		return cited.From < reached
	})
}

func isInField(s *sheet.Sheet, cited numbering.Citation) bool {
	for id := range vocab.RangesIn(s.LookAt(cited.From)) {
		if isComputing(s.Content(id)) {
			return true
		}
	}
	return false
}

// isComputing is true of the content of a field whose words nobody has typed.
func isComputing(content sheet.Props) bool {
	return vocab.CodeOf(content) != "" && !vocab.IsLink(content)
}

func (c citing) numberOf(i int) string { return numbering.BareNumber(c.labels[i].AsTyped()) }

// mostNamesakes bounds the clauses with one number that are followed, as where each schedule counts from 1.
const mostNamesakes = 50

// named gives the clauses that it names now, and whether their caption is its own. The "(a)" of "2.2(a)" may be within a paragraph, so it also gives their number.
func (c citing) named(cited numbering.Citation) (number string, clauses []int, hasCaption bool) {
	if cited.IsRelative() {
		return cited.Number, c.nearestItems(cited), false
	}
	for number = cited.Number; c.byNumber[number] == nil && strings.Contains(number, "("); {
		number = number[:strings.LastIndex(number, "(")]
	}
	all := c.byNumber[number][:min(len(c.byNumber[number]), mostNamesakes)]
	caption := numbering.CaptionOf(cited.Caption)
	for _, i := range all {
		if caption != "" && c.captionOf(i) == caption {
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
		if c.listed != nil {
			value += " " + string(c.listed[i])
		} else {
			value += " " + string(vocab.NameParagraph(p, c.paragraphs[i].From))
		}
	}
	p.SetValue(key, value)
}

// recordCitations takes them to be right as they are.
func (d *Document) recordCitations(p *sheet.Plan) {
	c := d.citing()
	for _, cited := range c.citations {
		if cited.IsRelative() { // Those that read alike mean different items.
			c.record(p, confirmedKey(cited, vocab.NameParagraph(p, cited.From)), cited)
		} else if p.Value(importedKey(cited)) == "" {
			c.record(p, importedKey(cited), cited)
		}
	}
}

// RecordNewCitations takes those that nothing has recorded, and that have no caption, to be right as they are.
// That is for those which an earlier build took, or which named no clause when they were typed.
func RecordNewCitations(p *sheet.Plan) {
	c := Open(p.Base()).citing()
	for _, cited := range c.citations {
		if meaning := c.presentMeaning(cited); meaning != "" && c.recordOf(cited) == "" {
			p.SetValue(importedKey(cited), meaning)
		}
	}
}

// RecordTypedCitations does so for those that a plan's patches make, and reports whether it has changed the plan.
// If that accepts a suggestion, they mean what Meanings gave when it was made. Only a plain edit's words are surely no paste.
func RecordTypedCitations(p *sheet.Plan, meanings string, isPlain bool) (hasRecorded bool) {
	typed, replaced := typedBy(p)
	meant := meaningsIn(p, meanings)
	for _, cited := range typed {
		if meaning, shared := meant[cited.Number], p.Value(importedKey(cited)); meaning != "" && meaning != shared {
			key := importedKey(cited)
			if hasRecorded = true; shared != "" { // Somebody has typed that number since, for another clause.
				key = confirmedKey(cited, vocab.NameParagraph(p, cited.From))
			}
			p.SetValue(key, meaning)
		}
		if old, found := replaced[cited]; found {
			noteCorrection(p, old, cited)
			hasRecorded = true
		}
	}
	c := unrecordedAmong(p.Sheet, typed, isPlain)
	for _, cited := range c.citations {
		key := importedKey(cited)
		switch _, clauses, _ := c.named(cited); {
		case len(clauses) == 0 || meant[cited.Number] != "":
			continue
		case cited.IsRelative():
			c.record(p, confirmedKey(cited, vocab.NameParagraph(p, cited.From)), cited)
		case p.Value(key) == "":
			c.record(p, key, cited)
		case p.Value(key) == c.presentMeaning(cited):
			p.SetValue(correctedKey(cited), "")
		default:
			c.record(p, confirmedKey(cited, vocab.NameParagraph(p, cited.From)), cited)
		}
		hasRecorded = true
	}
	return hasRecorded
}

// correctedKey is set once a reference has been given another number, since the record of its old one may be out of date.
func correctedKey(old numbering.Citation) string { return importedKey(old) + "-" }

// formerKey has the IDs of the clauses that a paragraph's reference meant before it was given its number.
func formerKey(c numbering.Citation, in sheet.ID) string { return confirmedKey(c, in) + "-" }

// noteCorrection is for a number that is typed over another. That may be ahead of the renumbering which calls for it.
func noteCorrection(p *sheet.Plan, old, now numbering.Citation) {
	base := p.Base()
	record := cmp.Or(base.Value(confirmedKey(old, base.ParagraphAt(old.From).ID())), witnessOf(base, old), base.Value(importedKey(old)))
	if _, clauses, _ := strings.Cut(record, " "); clauses != "" {
		p.SetValue(correctedKey(old), "1")
		p.SetValue(formerKey(now, vocab.NameParagraph(p, now.From)), clauses)
	}
}

// unrecordedAmong may keep those too whose record may be out of date. An edit waits for this, so it looks for clauses only if there are any, and only for those that they can name.
func unrecordedAmong(s *sheet.Sheet, typed []numbering.Citation, orCorrected bool) (c citing) {
	for _, cited := range typed {
		if (s.Value(importedKey(cited)) == "" || orCorrected && s.Value(correctedKey(cited)) != "") && witnessOf(s, cited) == "" {
			c.citations = append(c.citations, cited)
		}
	}
	if len(c.citations) > 0 {
		c.Document = Open(s)
		c.findClauses()
	}
	return c
}

// typedBy gives the typed references without a caption that the words around each patch have gained, and those of the base whose places they take.
func typedBy(p *sheet.Plan) (typed []numbering.Citation, replaced map[numbering.Citation]numbering.Citation) {
	around := func(s *sheet.Sheet, from, to int) []numbering.Citation {
		from = max(0, from-longestCaption)
		all := numbering.Citations(s.Text(from, min(s.Len(), to+longestCaption)), titleOf(s))
		for i := range all {
			all[i].From += from
		}
		return slices.DeleteFunc(all, func(cited numbering.Citation) bool { return cited.Caption != "" || isInField(s, cited) })
	}
	type placed struct {
		number            string
		isBefore, isAfter bool
	}
	place := func(cited numbering.Citation, at, length int) placed {
		return placed{cited.Number, cited.To() <= at, cited.From >= at+length}
	}
	growth := 0
	for _, patch := range p.Patches() {
		from, length := patch.At+growth, utf8.RuneCountInString(patch.Insert)
		growth += length - patch.Delete
		if now := around(p.Sheet, from, from+length); len(now) > 0 {
			had, has, before := map[placed]bool{}, map[placed]bool{}, around(p.Base(), patch.At, patch.At+patch.Delete)
			for _, cited := range now {
				has[place(cited, from, length)] = true
			}
			lost := slices.DeleteFunc(before, func(cited numbering.Citation) bool {
				was := place(cited, patch.At, patch.Delete)
				had[was] = true
				return has[was]
			})
			gained := slices.DeleteFunc(now, func(cited numbering.Citation) bool { return had[place(cited, from, length)] })
			if typed = append(typed, gained...); len(gained) > 0 && replaced == nil {
				replaced = map[numbering.Citation]numbering.Citation{}
			}
			for i := 0; i < len(gained) && len(gained) == len(lost); i++ {
				if patch.Delete > 0 && gained[i].Number != lost[i].Number { // Otherwise it is still being typed.
					replaced[gained[i]] = lost[i]
				}
			}
		}
	}
	return typed, replaced
}

// presentMeaning is what a record of it would now say, or "" if it needs none or cannot have one.
func (c citing) presentMeaning(cited numbering.Citation) string {
	meaning, clauses, _ := c.named(cited)
	if cited.Caption != "" || cited.IsRelative() || len(clauses) == 0 {
		return ""
	}
	for _, i := range clauses {
		if c.idOf(i) == "" {
			return ""
		}
		meaning += " " + string(c.idOf(i))
	}
	return meaning
}

// A Witness is the content of an object that says what a typed reference at its place means. It comes and goes with a suggestion's words, as no register does.
type Witness struct {
	From, To int // of the number
	Content  sheet.Props
	// Disagrees means that an earlier record gives those words another meaning.
	Disagrees bool
}

// Witnesses has one for each that can be taken to be right as it is.
func (d *Document) Witnesses() (all []Witness) {
	c := d.citing()
	for _, cited := range c.citations {
		if meaning := c.presentMeaning(cited); meaning != "" {
			_, _, isWrong := c.meant(cited)
			content := sheet.Props("").With(vocab.KindKey, vocab.Markup).With(sheet.NameKey, importedKey(cited)).With(vocab.TargetKey, meaning)
			all = append(all, Witness{cited.From, cited.To(), content, isWrong})
		}
	}
	return all
}

// recordOf prefers a confirmation to a Witness, and that to the record of all that read alike.
func (c citing) recordOf(cited numbering.Citation) string {
	return cmp.Or(c.Sheet.Value(confirmedKey(cited, c.ParagraphAt(cited.From).ID())), witnessOf(c.Sheet, cited), c.Sheet.Value(importedKey(cited)))
}

func witnessOf(s *sheet.Sheet, cited numbering.Citation) (record string) {
	for _, o := range s.Objects(cited.From, cited.To()) {
		if content := s.Content(o.ID); content.Get(sheet.NameKey) == importedKey(cited) {
			record = content.Get(vocab.TargetKey)
		}
	}
	return record
}

// ConfirmCitation does so for the one at an offset.
func (d *Document) ConfirmCitation(p *sheet.Plan, at int) {
	c := d.citing()
	i, _ := slices.BinarySearchFunc(c.citations, at, func(cited numbering.Citation, at int) int { return cited.From - at })
	c.record(p, confirmedKey(c.citations[i], vocab.NameParagraph(p, at)), c.citations[i])
}

// CitationsToCheck gives the typed references whose clauses have other numbers, or have gone. Their IDs hold for this version only.
func (d *Document) CitationsToCheck() []Item { return d.citing().toCheck() }

func (c *citing) toCheck() (items []Item) {
	for _, cited := range c.citations {
		number, meant, isWrong := c.meant(cited)
		if !isWrong || len(number) <= cited.Implied { // The citation before has that number, and is listed.
			continue
		}
		it := Item{ID: CitationPrefix + strconv.Itoa(cited.From), Kind: TypedReference, Reason: Renumbered}
		if len(meant) == 1 && !cited.IsRelative() && !cited.IsOfSchedule && numbering.IsCitable(c.numberOf(meant[0])) {
			it.Value, it.TargetAt = c.numberOf(meant[0]), &c.paragraphs[meant[0]].From
		}
		items = append(items, c.itemOn(cited.From, min(cited.To(), cited.From+len(number)-cited.Implied), it))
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
	recorded := strings.Fields(c.recordOf(cited))
	if len(recorded) == 0 && cited.IsRelative() {
		return number, nil, false
	} else if len(recorded) == 0 {
		clauses = c.withCaption(cited)
		return number, clauses, len(clauses) > 0
	}
	for _, id := range recorded[1:] {
		p, found := c.Find(sheet.ID(id))
		switch i := c.IndexAt(p.From); {
		case !found || c.numberOf(i) == "":
			isWrong = true
		case !c.hasNumber(i, recorded[0]):
			clauses, isWrong = append(clauses, i), true
		}
	}
	for id := range strings.FieldsSeq(c.Sheet.Value(formerKey(cited, c.ParagraphAt(cited.From).ID()))) {
		p, found := c.Find(sheet.ID(id))
		if i := c.IndexAt(p.From); found && c.hasNumber(i, recorded[0]) {
			return recorded[0], nil, false
		} else if found && !slices.Contains(clauses, i) {
			clauses = append(clauses, i) // It may mean either, so no number is proposed.
		}
	}
	return recorded[0], clauses, isWrong
}
