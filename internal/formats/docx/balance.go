package docx

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// balance drops the parts of fields and wrappers whose other parts are gone, since Word refuses a file that has them.
// It also frees the words that someone has changed, or deleted, from whatever would bring the old ones back.
func balance(lines []line, isClean bool) {
	type field struct {
		parts    []*piece
		code     string
		hasWords bool
		words    []*piece
	}
	var fields []field
	drop := func(parts ...*piece) {
		for _, p := range parts {
			*p = piece{}
		}
	}
	for _, l := range lines {
		var wrappers []int
		for i := range l.pieces {
			p, top := &l.pieces[i], len(fields)-1
			switch kind := p.kind; {
			case vocab.OpensWrapper(kind):
				wrappers = append(wrappers, i)
			case kind == vocab.WrapperEnd && len(wrappers) > 0:
				release(l.pieces[wrappers[len(wrappers)-1]:i+1], isClean)
				wrappers = wrappers[:len(wrappers)-1]
			case kind == vocab.FieldStart:
				fields = append(fields, field{parts: []*piece{p}})
			case top >= 0 && (kind == vocab.FieldCode || kind == vocab.FieldResult):
				fields[top].parts, fields[top].code = append(fields[top].parts, p), vocab.JoinCode(fields[top].code, p.item[vocab.TextKey])
			case top >= 0 && kind == vocab.FieldEnd:
				f, isImplied := fields[top], p.item[keyImplied] != ""
				isEmpty := !f.hasWords && numbering.VerbOf(f.code) == "REF"
				switch {
				case isEmpty, f.parts[0].edited && vocab.IsComputed(f.code), isImplied && (isClean || !isTrackedAs(f.parts[0], f.words)):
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
				if fields[top].hasWords = true; p.text != "" {
					fields[top].words = append(fields[top].words, p)
				}
			}
		}
		for _, i := range wrappers {
			drop(&l.pieces[i])
		}
	}
	for _, f := range fields {
		drop(f.parts...)
	}
}

// isTrackedAs reports whether some words come and go with the start of their field.
func isTrackedAs(start *piece, words []*piece) bool {
	return !slices.ContainsFunc(words, func(p *piece) bool { return !p.same(start.tracking) })
}

// release is for a wrapper, with all that it holds.
func release(wrapper []piece, isClean bool) {
	start, end := &wrapper[0], &wrapper[len(wrapper)-1]
	kind, isImplied := start.kind, end.item[keyImplied] != ""
	switch {
	case kind == vocab.SimpleField && (start.edited && vocab.IsComputed(start.item[vocab.TargetKey]) || isImplied && isClean):
		*start, *end = piece{}, piece{}
	case isImplied:
		for i := range wrapper {
			wrapper[i].text = ""
		}
	case isClean && !slices.ContainsFunc(wrapper, piece.isShown) && (kind == vocab.Control || slices.ContainsFunc(wrapper, piece.isHidden)):
		*start, *end = piece{}, piece{} // Its title or its code would tell of words that stay behind.
	case kind == vocab.Control && start.edited:
		start.item = start.item.With(property.Props{keyXML: unbound(start.item[keyXML])})
	}
}

// bindings are the properties by which a control shows other words than those that it holds.
var bindings = setOf("dataBinding showingPlcHdr date dropDownList comboBox checkbox")

// unbound takes those out of the XML that begins a control.
func unbound(xml string) string { return controlWithout(bindings, xml) }

// controlWithout takes some properties out of the XML that begins a control.
func controlWithout(properties map[string]bool, xml string) string {
	if xml == "" {
		return xml
	}
	at := max(0, strings.LastIndexByte(xml[:max(0, strings.Index(xml, "sdtPr"))], '<'))
	if all := ooxml.Scan(xml[at:], "w:").Next(); all.Local() == "sdtPr" {
		kept := elementsOf(all, nil)
		kept.nodes = slices.DeleteFunc(kept.nodes, func(n *ooxml.Node) bool { return properties[n.Local()] })
		if len(kept.nodes) < len(elementsOf(all, nil).nodes) {
			return xml[:at] + all.Open() + kept.String() + all.Close() + xml[at+len(all.Raw):]
		}
	}
	return xml
}
