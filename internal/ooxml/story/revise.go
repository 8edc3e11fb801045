package story

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A Patch counts characters of the Words of a story.
type Patch struct {
	At, Delete int
	Insert     string
	By         string // the attributes of its tracked elements, each behind a space
	// Restyle, if there is one, gives each new character its properties, from those of the words beside it.
	Restyle func(index int, properties string) string
}

// runs writes its new words.
func (p Patch) runs(beside string) string {
	if p.Restyle == nil {
		return Run(beside, p.Insert)
	}
	var xml strings.Builder
	chars, from, properties := []rune(p.Insert), 0, p.Restyle(0, beside)
	for i := range chars {
		if next := p.Restyle(i, beside); next != properties {
			xml.WriteString(Run(properties, string(chars[from:i])))
			from, properties = i, next
		}
	}
	return xml.String() + Run(properties, string(chars[from:]))
}

// A Reading says which pieces count: AsAgreed or AsProposed.
type Reading func(Piece) bool

// AsAgreed has every change rejected.
func AsAgreed(p Piece) bool { return p.Inserted == nil }

// AsProposed has every change accepted.
func AsProposed(p Piece) bool { return p.Deleted == nil }

// Words has all those of a reading, up to the end of the last paragraph.
func (s *Story) Words(counts Reading) string {
	var b strings.Builder
	for _, p := range s.Pieces {
		if counts(p) {
			b.WriteString(p.Words)
		}
	}
	return b.String()
}

// Revise writes the element with some sorted patches as tracked changes, beside and within those that it has. The prefix w must be bound there.
// A new \n is a line break. The last \n of a story, or of a cell, cannot be deleted. A field whose result changes becomes plain words.
// A tracked element that is split has its ID twice, so the caller must number them afresh.
func (s *Story) Revise(counts Reading, patches []Patch) string {
	r, counted := s.newReviser(counts)
	if len(counted) == 0 {
		return s.holder.Raw
	}
	for _, patch := range patches {
		from, to := min(patch.At, len(counted)-1), min(patch.At+patch.Delete, len(counted)-1)
		for _, l := range counted[from:to] {
			l.deletedBy = patch.By
		}
		if patch.Insert != "" {
			model, previous := counted[from].piece, counted[max(0, from-1)].piece
			if from == to && previous.run != nil && (!previous.isWrapped || model.isWrapped) {
				model = previous
			}
			counted[to].before += "<w:ins" + patch.By + ">" + patch.runs(model.propertiesForWords()) + "</w:ins>"
			counted[to].insertedBy = patch.By
		}
	}
	for _, f := range s.Fields {
		r.reviseField(f, s.Pieces[f.From:f.To])
	}
	r.node(s.holder)
	return r.out.String()
}

// newReviser also gives the letters that a reading counts.
func (s *Story) newReviser(counts Reading) (r *reviser, counted []*letter) {
	r = &reviser{letters: map[*ooxml.Node][]letter{}, before: map[*ooxml.Node]string{}, deletedBy: map[*ooxml.Node]string{}}
	for i, p := range s.Pieces {
		var letters []letter
		for _, char := range p.Words {
			letters = append(letters, letter{char: char, piece: &s.Pieces[i]})
		}
		r.letters[p.node] = letters
		for j := 0; j < len(letters) && counts(p); j++ {
			counted = append(counted, &letters[j])
		}
	}
	return r, counted
}

// A letter is one character, with what becomes of it.
type letter struct {
	char                  rune
	piece                 *Piece
	before                string // the XML of what is inserted there
	insertedBy, deletedBy string
	opens, closes         string // the XML of the markers of a NewField
}

type reviser struct {
	letters   map[*ooxml.Node][]letter
	before    map[*ooxml.Node]string // as in a letter, for the start of a field
	deletedBy map[*ooxml.Node]string // for any of a field's markers

	out     strings.Builder
	tracked []*ooxml.Node // the tracked elements around the node in hand
	begun   int           // how many of those have been begun in out
}

// reviseField keeps words that are added ahead of one out of it.
func (r *reviser) reviseField(f Field, pieces []Piece) {
	if len(pieces) == 0 {
		return
	}
	first := &r.letters[pieces[0].node][0]
	r.before[f.markers[0]], first.before, first.insertedBy = first.before, "", ""
	changedBy, keepsWords := "", false
	for _, p := range pieces {
		for _, l := range r.letters[p.node] {
			changedBy, keepsWords = cmp.Or(changedBy, l.deletedBy, l.insertedBy), keepsWords || l.deletedBy == ""
		}
	}
	if keepsWords && strings.Contains(f.Code, "HYPERLINK") {
		return
	}
	for _, marker := range f.markers {
		r.deletedBy[marker] = changedBy
	}
}

// write puts some XML within the tracked elements.
func (r *reviser) write(xml string) {
	for ; r.begun < len(r.tracked); r.begun++ {
		r.out.WriteString(r.tracked[r.begun].Open())
	}
	r.out.WriteString(xml)
}

func (r *reviser) endTracked(depth int) {
	for ; r.begun > depth; r.begun-- {
		r.out.WriteString(r.tracked[r.begun-1].Close())
	}
}

// insert puts some XML outside them, once.
func (r *reviser) insert(xml *string) {
	if *xml != "" {
		r.endTracked(0)
		r.out.WriteString(*xml)
		*xml = ""
	}
}

// insertAhead writes what is inserted before the first character or field in an element.
func (r *reviser) insertAhead(holder *ooxml.Node) {
	found := false
	holder.Walk(func(n *ooxml.Node) bool {
		if xml, beginsField := r.before[n]; beginsField && !found {
			r.insert(&xml)
			r.before[n] = ""
		} else if letters := r.letters[n]; letters != nil && !found {
			r.insert(&letters[0].before)
			found = true
		}
		return !found
	})
}

func (r *reviser) node(n *ooxml.Node) {
	switch {
	case n.Name == "p":
		r.paragraph(n)
	case n.Name == "" || n.IsEmpty():
		r.write(n.Raw)
	case n.Local() == "r":
		r.run(n)
	case insertsOrDeletes(n):
		r.tracked = append(r.tracked, n)
		r.children(n)
		r.endTracked(len(r.tracked) - 1)
		r.tracked = r.tracked[:len(r.tracked)-1]
	case r.deletedBy[n] != "":
		r.insertAhead(n)
		r.children(n)
	default:
		if n.Name == "hyperlink" || n.Name == "fldSimple" {
			r.insertAhead(n)
		}
		r.enclose(n.Open(), n.Close(), func() { r.children(n) })
	}
}

// enclose writes an element, from within which the tracked ones around it cannot be ended.
func (r *reviser) enclose(open, end string, content func()) {
	r.write(open)
	around := r.tracked
	r.tracked, r.begun = nil, 0
	content()
	r.tracked, r.begun = around, len(around)
	r.write(end)
}

func (r *reviser) children(holder *ooxml.Node) {
	for n := range holder.Children() {
		r.node(n)
	}
}

func (r *reviser) paragraph(p *ooxml.Node) {
	end, pPr := &letter{}, cmp.Or(p.Child("pPr"), &ooxml.Node{}).Raw
	if letters := r.letters[p]; letters != nil {
		end = &letters[0]
	}
	if all := p.Child("pPr"); end.deletedBy != "" && canJoinNext(p) {
		later := []string{"rPr", "sectPr", "pPrChange"}
		pPr = "<w:pPr>" + childrenOf(all, func(name string) bool { return !slices.Contains(later, name) }) + "<w:rPr>" + childrenOf(all.Child("rPr"), IsInsertion) +
			"<w:del" + end.deletedBy + "/>" + childrenOf(all.Child("rPr"), func(name string) bool { return !IsInsertion(name) && !IsDeletion(name) }) +
			"</w:rPr>" + childrenOf(all, func(name string) bool { return slices.Contains(later[1:], name) }) + "</w:pPr>"
	}
	r.enclose(p.Open()+pPr, p.Close(), func() {
		for _, n := range contentOf(p) {
			r.node(n)
		}
		r.insert(&end.before)
	})
}

func childrenOf(holder *ooxml.Node, keeps func(name string) bool) string {
	var b strings.Builder
	for n := range holder.Children() {
		if keeps(n.Name) {
			b.WriteString(n.Raw)
		}
	}
	return b.String()
}

// propertiesOf gives those of a run for new words to have.
func propertiesOf(run *ooxml.Node) string {
	return childrenOf(run.Child("rPr"), func(name string) bool { return name != "rPrChange" })
}

// propertiesForWords gives those of new words beside a piece. In its symbol font they would be drawn as other characters.
func (p *Piece) propertiesForWords() string {
	if !p.isSymbol {
		return propertiesOf(p.run)
	}
	rPr, font := p.run.Child("rPr"), ""
	if name := ooxml.Escape(p.wordsFont); name != "" {
		font = `<w:rFonts w:ascii="` + name + `" w:hAnsi="` + name + `"/>`
	}
	isLater := func(name string) bool { return name != "rStyle" && name != "rFonts" && name != "rPrChange" }
	return childrenOf(rPr, func(name string) bool { return name == "rStyle" }) + font + childrenOf(rPr, isLater)
}

func (r *reviser) isRevised(holder *ooxml.Node) (found bool) {
	holder.Walk(func(n *ooxml.Node) bool {
		found = found || r.before[n] != "" || r.deletedBy[n] != "" || slices.ContainsFunc(r.letters[n], func(l letter) bool { return l.before+l.deletedBy+l.opens+l.closes != "" })
		return !found
	})
	return found
}

// run makes one of each part of a run that has a change.
func (r *reviser) run(run *ooxml.Node) {
	if r.insertAhead(run); !r.isRevised(run) {
		r.write(run.Raw)
		return
	}
	isProperties := func(name string) bool { return strings.HasSuffix(name, "rPr") }
	open := run.Open() + childrenOf(run, isProperties)
	writePart := func(xml, deletedBy string) {
		if deletedBy == "" {
			r.write(open + xml + run.Close())
			return
		}
		renamed := decider{}
		// An equation has no other name for deleted words.
		renamed.node(ooxml.Scan(xml, run.Prefix()).Next(), run.Name == "r")
		r.write("<w:del" + deletedBy + ">" + open + string(renamed.out) + run.Close() + "</w:del>")
	}
	for n := range run.Children() {
		r.insertAhead(n)
		switch letters := r.letters[n]; {
		case n.Name == "" || isProperties(n.Name):
		case r.deletedBy[n] != "":
			writePart(n.Raw, r.deletedBy[n])
		case letters == nil:
			r.enclose(open, run.Close(), func() { r.node(n) })
		case n.Local() != "t" && n.Name != "delText":
			writePart(n.Raw, letters[0].deletedBy)
		default:
			if codes := []rune(n.Text()); letters[0].piece.isSymbol && len(codes) == len(letters) {
				for i := range letters { // The run keeps its font, so it needs the codes, and not what that draws.
					letters[i].char = codes[i]
				}
			}
			for len(letters) > 0 {
				first, last, words := &letters[0], &letters[0], []rune{letters[0].char}
				for letters = letters[1:]; len(letters) > 0 && last.closes+letters[0].before+letters[0].opens == "" && letters[0].deletedBy == first.deletedBy; letters = letters[1:] {
					last, words = &letters[0], append(words, letters[0].char)
				}
				r.insert(&first.before)
				r.write(first.opens)
				writePart("<"+n.Prefix()+n.Local()+` xml:space="preserve">`+ooxml.Escape(string(words))+n.Close(), first.deletedBy)
				r.write(last.closes)
			}
		}
	}
}

var breaks = map[byte]string{'\n': "<w:br/>", '\v': "<w:cr/>", '\t': "<w:tab/>"}

// Run writes one, with the elements of its properties, that is read as some words.
func Run(properties, words string) string {
	var b strings.Builder
	b.WriteString("<w:r><w:rPr>" + properties + "</w:rPr>")
	for words != "" {
		end := strings.IndexAny(words+"\n", "\n\v\t")
		if end == 0 {
			b.WriteString(breaks[words[0]])
		} else {
			b.WriteString(`<w:t xml:space="preserve">` + ooxml.Escape(words[:end]) + "</w:t>")
		}
		words = words[max(end, 1):]
	}
	return b.String() + "</w:r>"
}
