package writing

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// balance drops the parts of fields and wrappers whose other parts are gone, since Word refuses a file that has them.
// It also frees the words that someone has changed, or deleted, from whatever would bring the old ones back.
func balance(lines []wordfile.Line, isClean bool) {
	type field struct {
		parts    []*wordfile.Piece
		code     string
		hasWords bool
		words    []*wordfile.Piece
	}
	var fields []field
	drop := func(parts ...*wordfile.Piece) {
		for _, p := range parts {
			*p = wordfile.Piece{}
		}
	}
	for _, l := range lines {
		var wrappers []int
		for i := range l.Pieces {
			p, top := &l.Pieces[i], len(fields)-1
			switch kind := p.Kind; {
			case vocab.OpensWrapper(kind):
				wrappers = append(wrappers, i)
			case kind == vocab.WrapperEnd && len(wrappers) > 0:
				release(l.Pieces[wrappers[len(wrappers)-1]:i+1], isClean)
				wrappers = wrappers[:len(wrappers)-1]
			case kind == vocab.FieldStart:
				fields = append(fields, field{parts: []*wordfile.Piece{p}})
			case top >= 0 && (kind == vocab.FieldCode || kind == vocab.FieldResult):
				fields[top].parts, fields[top].code = append(fields[top].parts, p), vocab.JoinCode(fields[top].code, p.Item[vocab.TextKey])
			case top >= 0 && kind == vocab.FieldEnd:
				f, isImplied := fields[top], p.Item[markup.KeyImplied] != ""
				isEmpty := !f.hasWords && numbering.VerbOf(f.code) == "REF"
				switch {
				case isEmpty, f.parts[0].Edited && vocab.IsComputed(f.code), isImplied && (isClean || !isTrackedAs(f.parts[0], f.words)):
					drop(append(f.parts, p)...)
				case isImplied:
					drop(f.words...)
				}
				if top > 0 && !isEmpty {
					fields[top-1].hasWords = true
				}
				fields = fields[:top]
			case kind == vocab.WrapperEnd || kind == vocab.FieldCode || kind == vocab.FieldResult || kind == vocab.FieldEnd:
				drop(p)
			case top >= 0:
				if fields[top].hasWords = true; p.Text != "" {
					fields[top].words = append(fields[top].words, p)
				}
			}
		}
		for _, i := range wrappers {
			drop(&l.Pieces[i])
		}
	}
	for _, f := range fields {
		drop(f.parts...)
	}
}

// isTrackedAs reports whether some words come and go with the start of their field.
func isTrackedAs(start *wordfile.Piece, words []*wordfile.Piece) bool {
	return !slices.ContainsFunc(words, func(p *wordfile.Piece) bool { return !p.Same(start.Tracking) })
}

// release is for a wrapper, with all that it holds.
func release(wrapper []wordfile.Piece, isClean bool) {
	start, end := &wrapper[0], &wrapper[len(wrapper)-1]
	kind, isImplied := start.Kind, end.Item[markup.KeyImplied] != ""
	switch {
	case kind == vocab.SimpleField && (start.Edited && vocab.IsComputed(start.Item[vocab.TargetKey]) || isImplied && isClean):
		*start, *end = wordfile.Piece{}, wordfile.Piece{}
	case isImplied:
		for i := range wrapper {
			wrapper[i].Text = ""
		}
	case isClean && !slices.ContainsFunc(wrapper, wordfile.Piece.IsShown) && (kind == vocab.Control || slices.ContainsFunc(wrapper, wordfile.Piece.IsHidden)):
		*start, *end = wordfile.Piece{}, wordfile.Piece{} // Its title or its code would tell of words that stay behind.
	case kind == vocab.Control && start.Edited:
		start.Item = start.Item.With(property.Props{markup.KeyXML: unbound(start.Item[markup.KeyXML])})
	}
}

// bindings are the properties by which a control shows other words than those that it holds.
var bindings = markup.SetOf("dataBinding showingPlcHdr date dropDownList comboBox checkbox")

// unbound takes those out of the XML that begins a control.
func unbound(xml string) string { return controlWithout(bindings, xml) }

// controlWithout takes some properties out of the XML that begins a control.
func controlWithout(properties map[string]bool, xml string) string {
	if xml == "" {
		return xml
	}
	at := max(0, strings.LastIndexByte(xml[:max(0, strings.Index(xml, "sdtPr"))], '<'))
	if all := ooxml.Scan(xml[at:], "w:").Next(); all.Local() == "sdtPr" {
		kept := markup.ElementsOf(all, nil)
		kept.Nodes = slices.DeleteFunc(kept.Nodes, func(n *ooxml.Node) bool { return properties[n.Local()] })
		if len(kept.Nodes) < len(markup.ElementsOf(all, nil).Nodes) {
			return xml[:at] + all.Open() + kept.String() + all.Close() + xml[at+len(all.Raw):]
		}
	}
	return xml
}
