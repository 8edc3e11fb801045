package docx

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A gist is what a person reads in a body: each paragraph's words, notes and pictures, and how it lies in a table.
type gist []gistLine

type gistLine struct {
	place string // as in an outline
	words string
	// pattern is the words with anything for what may lawfully differ, such as the number of a reference.
	pattern string
	// isSpare is true of an empty one whose end is tracked. A reading keeps such an end before a table, whatever is decided.
	isSpare bool
}

const (
	anything = "\uffff" // No draft has it: see asWritten.
	anObject = "\ufffc"

	outsideTables = "0 0 "
)

// A noteReader gives the words of a mark's note, and says whether an export may have brought some of them up to date.
type noteReader func(mark *piece) (words string, mayDiffer bool)

// gistOf leaves out the same paragraphs as an outline.
func gistOf(v *view, fillers []collate.Span, noteOf noteReader) gist {
	o := v.outline(fillers)
	g := make(gist, len(o.spans))
	for i, span := range o.spans {
		g[i] = gistOfLine(v, span, noteOf)
		g[i].place = strings.Clone(strings.TrimSuffix(o.keys[i], span.Of(v.Words)))
		g[i].isSpare = span.Len() == 1 && v.lineOf(v.atomAt(span.From)).isEndKept
	}
	if tail := (collate.Span{From: strings.LastIndexByte(v.Words, '\n') + 1, To: len(v.Words)}); tail.Len() > 0 { // Word keeps the last end.
		g = append(g, gistOfLine(v, tail, noteOf))
		g[len(g)-1].place = outsideTables
	}
	if len(g) == 0 { // A file with no text still has a paragraph.
		return gist{{place: outsideTables}}
	}
	return g
}

func gistOfLine(v *view, span collate.Span, noteOf noteReader) gistLine {
	var words, pattern strings.Builder
	add := func(s string, mayDiffer bool) {
		if words.WriteString(s); mayDiffer {
			s = anything
		}
		pattern.WriteString(s)
	}
	for a, part := range v.within(span) {
		switch p := v.pieceOf(a); {
		case p == nil || p.isUnseen:
		case p.text != "" || p.kind == vocab.PageBreak:
			add(part.Of(v.Words), isWorkedOut(a.field) || isImplied(v.lineOf(a).pieces[a.piece+1:]) || strings.ContainsFunc(p.text, story.IsPrivate))
		case vocab.IsNote(p.kind):
			note, mayDiffer := noteOf(p)
			add("[", false)
			add(strings.Join(strings.Fields(note), " "), mayDiffer)
			add("]", false)
		case p.kind == "picture" || p.kind == "text_box" || p.kind == "equation":
			add(anObject, strings.Contains(p.item[keyXML], "AlternateContent")) // An earlier release took any that offers forms for a picture.
		default: // We do not know what Word shows for it.
			add("", true)
		}
	}
	if pattern.String() == words.String() {
		return gistLine{words: words.String(), pattern: words.String()}
	}
	return gistLine{words: words.String(), pattern: pattern.String()}
}

// isWorkedOut is true of a field whose words an export or an editor brings up to date.
func isWorkedOut(field string) bool {
	return strings.HasPrefix(field, "REF ") || strings.HasPrefix(field, "NOTEREF ") || isRecomputedField(field)
}

// isImplied is given what follows some words. It is true of those that a reading has worked out for a form, as no import of release 0.2 did.
func isImplied(rest []piece) bool { return len(rest) > 0 && rest[0].item[keyImplied] != "" }

func (l gistLine) readsAs(other gistLine) bool {
	return l.place == other.place && (l.pattern == other.pattern || fits(l.words, other.pattern) || fits(other.words, l.pattern))
}

func fits(words, pattern string) bool {
	fixed, pattern, isOpen := strings.Cut(pattern, anything)
	words, isFound := strings.CutPrefix(words, fixed)
	if !isOpen {
		return isFound && words == ""
	}
	for isFound {
		if fixed, pattern, isOpen = strings.Cut(pattern, anything); !isOpen {
			return strings.HasSuffix(words, fixed)
		}
		_, words, isFound = strings.Cut(words, fixed)
	}
	return false
}

// differenceFrom tells a person of the first place where it does not read as another, which has a name. It is "" if there is none.
func (g gist) differenceFrom(wanted gist, name string) string {
	number := 1
	for ; len(g) > 0; g = g[1:] {
		if len(wanted) > 0 && g[0].readsAs(wanted[0]) {
			wanted, number = wanted[1:], number+1
		} else if !g[0].isSpare {
			break
		}
	}
	switch {
	case len(g)+len(wanted) == 0:
		return ""
	case len(g) == 0:
		return fmt.Sprintf("paragraph %d is missing, where %s has %s", number, name, wanted[0].quoted(0))
	case len(wanted) == 0:
		return fmt.Sprintf("paragraph %d has %s, where %s has ended", number, g[0].quoted(0), name)
	}
	is, want, same := g[0], wanted[0], 0
	if is.words == want.words {
		return fmt.Sprintf("paragraph %d, which has %s, is not in the row or the cell in which %s has it", number, is.quoted(0), name)
	}
	for same < min(len(is.words), len(want.words)) && is.words[same] == want.words[same] {
		same++
	}
	return fmt.Sprintf("paragraph %d has %s, where %s has %s", number, is.quoted(same), name, want.quoted(same))
}

// quoted gives the words around a byte.
func (l gistLine) quoted(at int) string {
	if l.words == "" {
		return "no words"
	}
	for at > 0 && at < len(l.words) && !utf8.RuneStart(l.words[at]) {
		at--
	}
	return "“" + clause.Tail(l.words[:at], previewContext) + clause.Head(l.words[at:], previewContext) + "”"
}

func countsNone(string, tracking) bool { return false }

// gist gives the file with some of its tracked changes accepted.
func (r *Reading) gist(d *draft, way func(tracking) bool, fillers []collate.Span) gist {
	return gistOf(d.view(way), fillers, func(mark *piece) (string, bool) {
		note := r.noteOf(mark)
		return note.draft().view(way).Words, len(note.references)+len(note.recomputed) > 0
	})
}

// gistOfSheet is that of the agreed text. No suggestion and no XML of a paragraph has any part in it.
func gistOfSheet(ctx context.Context, s *sheet.Sheet, f file) gist {
	doc := read.Open(s)
	fields := doc.Fields(0, s.Len())
	updates, _ := alterationsOf(ctx, doc, fields, nil)
	w := newWeave(doc, fields, updates, func(sheet.Props) bool { return true })
	w.findsUnseen = true
	d := newDraft(doc, f, w.lines(w.events()), alphabet{}, inOurObjects(false), countsNone)
	// Release 0.2 read a note without its symbols and marks. Such a note goes out as it came, until somebody rewords it.
	mayBeOfRelease02 := s.Value(allRecordedKey) == ""
	return gistOf(d.view(isAgreed), nil, func(mark *piece) (string, bool) {
		content := cmp.Or(s.Content(mark.note), w.Content(mark.note))
		isReadOtherwise := mayBeOfRelease02 && content.Get(vocab.RewordedKey)+content.Get(vocab.MadeKey) == ""
		words := strings.Map(asWrittenInNotes, vocab.Agreed(s, content).Text)
		return words, isReadOtherwise || len(valuesIn(doc, mark.note)) > 0
	})
}

func asWrittenInNotes(r rune) rune {
	if r == '\n' {
		return r
	}
	return asWritten(r)
}
