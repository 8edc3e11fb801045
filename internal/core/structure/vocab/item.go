package vocab

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// The kinds of the markers by which a file gives a range. Link, Control, SimpleField and Wrapper each begin one too.
const (
	FieldStart  = "field_start"
	FieldCode   = "field_code"   // its TextKey is a piece of the code
	FieldResult = "field_result" // ends the code
	FieldEnd    = "field_end"
	WrapperEnd  = "wrapper_end"
)

// OpensWrapper reports whether a marker of this kind is ended by a WrapperEnd.
func OpensWrapper(kind string) bool {
	return kind == Link || kind == Control || kind == SimpleField || kind == Wrapper
}

// Item is something of no width, as a file has it: an object, or one marker of a range.
type Item struct {
	ID    sheet.ID // of the object, or of the range
	At    int
	Order int
	Props sheet.Props // an object's content, or what the Builder was given for a marker
}

// Kind is that of its Props.
func (it Item) Kind() string { return it.Props.Get(KindKey) }

// Part is one of a range's markers.
type Part struct {
	Order int
	Def   property.Def
}

// Parts gives the markers that come before a range's words, and those that come after.
// A range has none if it is a comment that was made here, or if its markers are objects: see Strand.Apart.
func Parts(content sheet.Props) (opening, closing []Part) {
	return decodeParts(content.Get(opensKey)), decodeParts(content.Get(closesKey))
}

func decodeParts(value string) (parts []Part) {
	for r := wire.NewReader([]byte(value)); len(r.Rest()) > 0 && r.Err() == nil; {
		parts = append(parts, Part{int(r.Int()), property.Def(r.Uint())})
	}
	return parts
}

func encodeParts(parts []Part) string {
	var w wire.Writer
	for _, part := range parts {
		w.Int(int64(part.Order))
		w.Uint(uint64(part.Def))
	}
	return string(w)
}

// Items returns all the objects and markers of a sheet, in the order in which a file has them. A range that is in several
// pieces has its markers around each. The document has the contents: it is s itself, unless that is an opened slice.
func Items(s, document *sheet.Sheet) (items []Item) {
	f := flattener{document: document, hasWords: map[sheet.ID]bool{}}
	starts := Ranges(s, 0, s.Len())
	ends := slices.Clone(starts)
	slices.Reverse(ends)
	slices.SortStableFunc(ends, func(a, b Range) int { return a.To - b.To })
	for _, r := range starts {
		f.hasWords[r.ID] = true
	}
	objects := s.Objects(0, s.Len())
	for len(ends)+len(objects) > 0 {
		f.at = s.Len()
		if len(ends) > 0 {
			f.at = ends[0].To
		}
		if len(starts) > 0 {
			f.at = min(f.at, starts[0].From)
		}
		if len(objects) > 0 {
			f.at = min(f.at, objects[0].At)
		}
		for f.objects = nil; len(objects) > 0 && objects[0].At == f.at; objects = objects[1:] {
			f.objects = append(f.objects, objects[0])
		}
		for ; len(ends) > 0 && ends[0].To == f.at; ends = ends[1:] {
			f.close(ends[0].ID)
		}
		for ; len(starts) > 0 && starts[0].From == f.at; starts = starts[1:] {
			f.open(starts[0].ID)
		}
		f.addObjects(func(sheet.Object) bool { return true })
	}
	return f.items
}

type flattener struct {
	document *sheet.Sheet
	hasWords map[sheet.ID]bool
	items    []Item

	at      int
	objects []sheet.Object // those at that offset which are still to be added
}

// open leaves out of a range the objects that stay with the character before it, and those that the file did not have in it.
func (f *flattener) open(id sheet.ID) {
	opening, closing := Parts(f.document.Content(id))
	if len(opening) > 0 {
		f.addObjects(func(o sheet.Object) bool {
			return o.Side == text.Left || o.Order < opening[0].Order || o.Order > closing[0].Order
		})
		f.addParts(id, opening[0].Order, opening)
	}
}

func (f *flattener) close(id sheet.ID) {
	if opening, closing := Parts(f.document.Content(id)); len(opening) > 0 {
		f.addParts(id, opening[0].Order, closing)
	}
}

// addParts puts before each marker the objects that the file had between the range's first and that one.
func (f *flattener) addParts(id sheet.ID, first int, parts []Part) {
	for _, part := range parts {
		f.addObjects(func(o sheet.Object) bool { return first < o.Order && o.Order < part.Order })
		f.items = sheet.Append(f.items, Item{id, f.at, part.Order, Definition(f.document, part.Def)})
	}
}

func (f *flattener) addObjects(comesFirst func(sheet.Object) bool) {
	for len(f.objects) > 0 && comesFirst(f.objects[0]) {
		o := f.objects[0]
		f.objects = f.objects[1:]
		content := f.document.Content(o.ID)
		if opening, closing := Parts(content); len(opening) == 0 {
			f.items = sheet.Append(f.items, Item{o.ID, f.at, o.Order, content})
		} else if !f.hasWords[o.ID] {
			f.addParts(o.ID, opening[0].Order, append(opening, closing...))
		}
	}
}

// RereadCode is for an offset at which a tracked change may have altered the markers of a field, which are then objects.
// It gives that field's range the code that they now have.
func RereadCode(p *sheet.Plan, at int) {
	objects := p.Objects(at, at)
	slices.SortStableFunc(objects, func(a, b sheet.Object) int { return cmp.Compare(a.Order, b.Order) })
	var field sheet.ID
	var code string
	for _, o := range objects {
		switch content := p.Content(o.ID); content.Get(KindKey) {
		case FieldStart:
			field, code = o.ID+apartSuffix, ""
		case FieldCode:
			code = JoinCode(code, content.Get(TextKey))
		case FieldResult:
			if was := p.Content(field); was != "" && was.Get(TargetKey) != code {
				p.SetContent(field, was.With(TargetKey, code).With(TargetLabelKey, "").With(ShortestKey, ""))
			}
			field = ""
		}
	}
}
