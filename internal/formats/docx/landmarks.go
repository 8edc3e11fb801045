package docx

import (
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
)

// A landmark is a bookmark as a view of a body has it.
type landmark struct {
	collate.Span                 // that it holds
	label        numbering.Label // of the paragraph in which it begins
	note         string          // the label of the note with which it begins, if any
}

// landmarks gives them by their names. It leaves out those whose paragraphs the view lacks, since a file does not track bookmarks.
func (v *view) landmarks() map[string]*landmark {
	all, unended := map[string]*landmark{}, map[string]*landmark{}
	var clauses numbering.Counters
	var notes vocab.NoteCounter
	var unlabelled []*landmark
	next := 0 // among the atoms shown
	for i := range v.lines {
		l := &v.lines[i]
		var waiting []string // the bookmarks behind which nothing has been shown yet
		hasWords, showsWords := false, false
		for j := range len(l.pieces) + 1 {
			at := v.starts[next]
			isShown := next < len(v.shown) && int(v.atoms[v.shown[next]].line) == i && int(v.atoms[v.shown[next]].piece) == j
			next += oneIf(isShown)
			if j == len(l.pieces) {
				isEmpty := at == 0 || v.Words[at-1] == '\n'
				if isShown && (showsWords || !hasWords || isEmpty) { // Otherwise this end is left to the paragraph before.
					waiting = nil
				}
				if isShown {
					label := v.count(&clauses, l, isEmpty)
					for _, mark := range unlabelled {
						mark.label = label
					}
					unlabelled = nil
				}
				break
			}
			switch p := &l.pieces[j]; {
			case p.kind == vocab.Bookmark:
				mark := &landmark{Span: collate.Span{From: at, To: at}}
				all[p.item[vocab.TargetKey]], unended[rangeNameOf(p.item)] = mark, mark
				waiting, unlabelled = append(waiting, p.item[vocab.TargetKey]), append(unlabelled, mark)
			case p.kind == vocab.Markup:
				if name := rangeNameOf(p.item); name != "" && unended[name] != nil {
					unended[name].To = at
				}
			case isShown:
				if vocab.IsNote(p.kind) {
					label := notes.Next(0, p.kind, p.item[vocab.LabelKey], p.item[vocab.FormatKey])
					for _, name := range waiting {
						all[name].note = label
					}
				}
				waiting, showsWords = nil, true
			default:
				hasWords = hasWords || p.isShown()
			}
		}
		for _, name := range waiting {
			delete(all, name)
		}
	}
	return all
}

// count gives the label of the paragraph that a line ends.
func (v *view) count(clauses *numbering.Counters, l *line, isEmpty bool) numbering.Label {
	list := v.doc.Catalog.List(v.doc.Effective(l.props, "list"))
	if isEmpty && l.section != "" {
		list = nil
	}
	level, _ := strconv.Atoi(v.doc.Effective(l.props, "level"))
	label, _ := clauses.NextWithFields(list, level, v.listFieldsOf(l), v.doc.Catalog.ListNamed)
	return label
}

// listFieldsOf gives those of a line that count with a list.
func (v *view) listFieldsOf(l *line) (fields []numbering.ListField) {
	code, isAtStart := "", true
	for _, p := range l.pieces {
		if v.shows != nil && !v.shows(p.tracking) {
			continue
		}
		switch p.kind {
		case vocab.FieldStart:
			code = ""
		case vocab.FieldCode:
			code = vocab.JoinCode(code, p.item[vocab.TextKey])
		case vocab.SimpleField:
			code = p.item[vocab.TargetKey]
		}
		if (p.kind == vocab.FieldEnd || p.kind == vocab.SimpleField) && numbering.CountsWithList(code) {
			fields, code = append(fields, numbering.ListField{Code: code, IsAtStart: isAtStart}), ""
		}
		isAtStart = isAtStart && p.text == ""
	}
	return fields
}

// paragraphAround is the one that has a byte, without its end.
func (v *view) paragraphAround(at int) collate.Span {
	rest, _, _ := strings.Cut(v.Words[at:], "\n")
	return collate.Span{From: strings.LastIndexByte(v.Words[:at], '\n') + 1, To: at + len(rest)}
}

// referenceAround gives all the words of the reference to a number that has a byte. They are none if it lies in no such field.
func (v *view) referenceAround(at int) (words collate.Span, code string) {
	a := v.atomAt(at)
	if a == nil || !vocab.GivesNumber(a.field) {
		return collate.Span{From: at, To: at}, ""
	}
	first, end := v.indexAt(at), v.indexAt(at)
	for first > 0 && v.atoms[v.shown[first-1]].field == a.field {
		first--
	}
	for end < len(v.shown) && v.atoms[v.shown[end]].field == a.field {
		end++
	}
	return collate.Span{From: v.starts[first], To: v.starts[end]}, a.field
}

// references gives the words of each that gives a number, as far as they lie in a span.
func (v *view) references(within collate.Span) (all []collate.Span) {
	for a, s := range v.within(within) {
		if a.field != "" && (len(all) == 0 || all[len(all)-1].To <= s.From) {
			if words, code := v.referenceAround(s.From); code != "" {
				all = append(all, collate.Span{From: s.From, To: min(words.To, within.To)})
			}
		}
	}
	return all
}
