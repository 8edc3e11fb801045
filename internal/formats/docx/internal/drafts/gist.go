package drafts

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A Gist is what a person reads in a body: each paragraph's words, notes and pictures, and how it lies in a table.
type Gist []gistLine

type gistLine struct {
	Place string // as in an outline
	Words string
	// pattern is the words with anything for what may lawfully differ, such as the number of a reference.
	pattern string
	// isSpare is true of an empty one whose end is tracked. A reading keeps such an end before a table, whatever is decided.
	isSpare bool
}

const (
	anything = "\uffff" // No draft has it: see AsWritten.
	anObject = "\ufffc"

	outsideTables = "0 0 "
)

// A noteReader gives the words of a mark's note, and says whether an export may have brought some of them up to date.
type noteReader func(mark *wordfile.Piece) (words string, mayDiffer bool)

// GistOf leaves out the same paragraphs as an outline.
func GistOf(v *View, fillers []collate.Span, noteOf noteReader) Gist {
	o := v.Outline(fillers)
	g := make(Gist, len(o.spans))
	for i, span := range o.spans {
		g[i] = gistOfLine(v, span, noteOf)
		g[i].Place = strings.Clone(strings.TrimSuffix(o.Keys[i], span.Of(v.Words)))
		g[i].isSpare = span.Len() == 1 && v.LineOf(v.AtomAt(span.From)).IsEndKept
	}
	if tail := (collate.Span{From: strings.LastIndexByte(v.Words, '\n') + 1, To: len(v.Words)}); tail.Len() > 0 { // Word keeps the last end.
		g = append(g, gistOfLine(v, tail, noteOf))
		g[len(g)-1].Place = outsideTables
	}
	if len(g) == 0 { // A file with no text still has a paragraph.
		return Gist{{Place: outsideTables}}
	}
	return g
}

func gistOfLine(v *View, span collate.Span, noteOf noteReader) gistLine {
	var words, pattern strings.Builder
	add := func(s string, mayDiffer bool) {
		if words.WriteString(s); mayDiffer {
			s = anything
		}
		pattern.WriteString(s)
	}
	for a, part := range v.Within(span) {
		switch p := v.PieceOf(a); {
		case p == nil || p.IsUnseen:
		case p.Text != "" || p.Kind == vocab.PageBreak:
			add(part.Of(v.Words), isWorkedOut(a.Field) || isImplied(v.LineOf(a).Pieces[a.Piece+1:]) || strings.ContainsFunc(p.Text, story.IsPrivate))
		case vocab.IsNote(p.Kind):
			note, mayDiffer := noteOf(p)
			add("[", false)
			add(strings.Join(strings.Fields(note), " "), mayDiffer)
			add("]", false)
		case p.Kind == "picture" || p.Kind == "text_box" || p.Kind == "equation":
			add(anObject, strings.Contains(p.Item[markup.KeyXML], "AlternateContent")) // An earlier release took any that offers forms for a picture.
		default: // We do not know what Word shows for it.
			add("", true)
		}
	}
	if pattern.String() == words.String() {
		return gistLine{Words: words.String(), pattern: words.String()}
	}
	return gistLine{Words: words.String(), pattern: pattern.String()}
}

// isWorkedOut is true of a field whose words an export or an editor brings up to date.
func isWorkedOut(field string) bool {
	return strings.HasPrefix(field, "REF ") || strings.HasPrefix(field, "NOTEREF ") || isRecomputedField(field)
}

// isImplied is given what follows some words. It is true of those that a reading has worked out for a form, as no import of release 0.2 did.
func isImplied(rest []wordfile.Piece) bool {
	return len(rest) > 0 && rest[0].Item[markup.KeyImplied] != ""
}

func (l gistLine) readsAs(other gistLine) bool {
	return l.Place == other.Place && (l.pattern == other.pattern || fits(l.Words, other.pattern) || fits(other.Words, l.pattern))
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

// DifferenceFrom tells a person of the first place where it does not read as another, which has a name. It is "" if there is none.
func (g Gist) DifferenceFrom(wanted Gist, name string) string {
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
	if is.Words == want.Words {
		return fmt.Sprintf("paragraph %d, which has %s, is not in the row or the cell in which %s has it", number, is.quoted(0), name)
	}
	for same < min(len(is.Words), len(want.Words)) && is.Words[same] == want.Words[same] {
		same++
	}
	return fmt.Sprintf("paragraph %d has %s, where %s has %s", number, is.quoted(same), name, want.quoted(same))
}

// quoted gives the words around a byte.
func (l gistLine) quoted(at int) string {
	if l.Words == "" {
		return "no words"
	}
	for at > 0 && at < len(l.Words) && !utf8.RuneStart(l.Words[at]) {
		at--
	}
	return "“" + clause.Tail(l.Words[:at], PreviewContext) + clause.Head(l.Words[at:], PreviewContext) + "”"
}

func CountsNone(string, wordfile.Tracking) bool { return false }

func AsWrittenInNotes(r rune) rune {
	if r == '\n' {
		return r
	}
	return AsWritten(r)
}

const MostPreviewed, MostPreviewBytes, PreviewContext = 5000, 4 << 20, 60
