package drafts

import (
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// A Landmark is a bookmark as a view of a body has it.
type Landmark struct {
	collate.Span                 // that it holds
	Label        numbering.Label // of the paragraph in which it begins
	Note         string          // the label of the note with which it begins, if any
}

// Landmarks gives them by their names. It leaves out those whose paragraphs the view lacks, since a file does not track bookmarks.
func (v *View) Landmarks() map[string]*Landmark {
	all, unended := map[string]*Landmark{}, map[string]*Landmark{}
	var clauses numbering.Counters
	var notes vocab.NoteCounter
	var unlabelled []*Landmark
	next := 0 // among the atoms shown
	for i := range v.Lines {
		l := &v.Lines[i]
		var waiting []string // the bookmarks behind which nothing has been shown yet
		hasWords, showsWords := false, false
		for j := range len(l.Pieces) + 1 {
			at := v.Starts[next]
			isShown := next < len(v.Shown) && int(v.Atoms[v.Shown[next]].Line) == i && int(v.Atoms[v.Shown[next]].Piece) == j
			next += markup.OneIf(isShown)
			if j == len(l.Pieces) {
				isEmpty := at == 0 || v.Words[at-1] == '\n'
				if isShown && (showsWords || !hasWords || isEmpty) { // Otherwise this end is left to the paragraph before.
					waiting = nil
				}
				if isShown {
					label := v.count(&clauses, l, isEmpty)
					for _, mark := range unlabelled {
						mark.Label = label
					}
					unlabelled = nil
				}
				break
			}
			switch p := &l.Pieces[j]; {
			case p.Kind == vocab.Bookmark:
				mark := &Landmark{Span: collate.Span{From: at, To: at}}
				all[p.Item[vocab.TargetKey]], unended[wordfile.RangeNameOf(p.Item)] = mark, mark
				waiting, unlabelled = append(waiting, p.Item[vocab.TargetKey]), append(unlabelled, mark)
			case p.Kind == vocab.Markup:
				if name := wordfile.RangeNameOf(p.Item); name != "" && unended[name] != nil {
					unended[name].To = at
				}
			case isShown:
				if vocab.IsNote(p.Kind) {
					label := notes.Next(0, p.Kind, p.Item[vocab.LabelKey], p.Item[vocab.FormatKey])
					for _, name := range waiting {
						all[name].Note = label
					}
				}
				waiting, showsWords = nil, true
			default:
				hasWords = hasWords || p.IsShown()
			}
		}
		for _, name := range waiting {
			delete(all, name)
		}
	}
	return all
}

// count gives the label of the paragraph that a line ends.
func (v *View) count(clauses *numbering.Counters, l *wordfile.Line, isEmpty bool) numbering.Label {
	list := v.Doc.Catalog.List(v.Doc.Effective(l.Props, "list"))
	if isEmpty && l.Section != "" {
		list = nil
	}
	level, _ := strconv.Atoi(v.Doc.Effective(l.Props, "level"))
	label, _ := clauses.NextWithFields(list, level, v.listFieldsOf(l), v.Doc.Catalog.ListNamed)
	return label
}

// listFieldsOf gives those of a line that count with a list.
func (v *View) listFieldsOf(l *wordfile.Line) (fields []numbering.ListField) {
	code, isAtStart := "", true
	for _, p := range l.Pieces {
		if v.shows != nil && !v.shows(p.Tracking) {
			continue
		}
		switch p.Kind {
		case vocab.FieldStart:
			code = ""
		case vocab.FieldCode:
			code = vocab.JoinCode(code, p.Item[vocab.TextKey])
		case vocab.SimpleField:
			code = p.Item[vocab.TargetKey]
		}
		if (p.Kind == vocab.FieldEnd || p.Kind == vocab.SimpleField) && numbering.CountsWithList(code) {
			fields, code = append(fields, numbering.ListField{Code: code, IsAtStart: isAtStart}), ""
		}
		isAtStart = isAtStart && p.Text == ""
	}
	return fields
}

// ParagraphAround is the one that has a byte, without its end.
func (v *View) ParagraphAround(at int) collate.Span {
	rest, _, _ := strings.Cut(v.Words[at:], "\n")
	return collate.Span{From: strings.LastIndexByte(v.Words[:at], '\n') + 1, To: at + len(rest)}
}

// ReferenceAround gives all the words of the reference to a number that has a byte. They are none if it lies in no such field.
func (v *View) ReferenceAround(at int) (words collate.Span, code string) {
	a := v.AtomAt(at)
	if a == nil || !vocab.GivesNumber(a.Field) {
		return collate.Span{From: at, To: at}, ""
	}
	first, end := v.IndexAt(at), v.IndexAt(at)
	for first > 0 && v.Atoms[v.Shown[first-1]].Field == a.Field {
		first--
	}
	for end < len(v.Shown) && v.Atoms[v.Shown[end]].Field == a.Field {
		end++
	}
	return collate.Span{From: v.Starts[first], To: v.Starts[end]}, a.Field
}

// References gives the words of each that gives a number, as far as they lie in a span.
func (v *View) References(within collate.Span) (all []collate.Span) {
	for a, s := range v.Within(within) {
		if a.Field != "" && (len(all) == 0 || all[len(all)-1].To <= s.From) {
			if words, code := v.ReferenceAround(s.From); code != "" {
				all = append(all, collate.Span{From: s.From, To: min(words.To, within.To)})
			}
		}
	}
	return all
}
