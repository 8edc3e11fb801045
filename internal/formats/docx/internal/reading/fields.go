package reading

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A readField has begun, and not yet ended.
type readField struct {
	start     int // the index of its first token
	code      string
	codes     *story.Codes
	form      *ooxml.Node // its ffData, if it has one
	hasResult bool
	shown     int // how many tokens of words lay within fields when its result began
}

var FieldParts = map[string]string{"begin": vocab.FieldStart, "separate": vocab.FieldResult, "end": vocab.FieldEnd}

// fieldPart describes a fldChar.
func (b *bodyReader) fieldPart(n, rPr *ooxml.Node, t wordfile.Tracking) property.Props {
	kind, top := cmp.Or(FieldParts[n.Attr("fldCharType")], vocab.Markup), len(b.fields)-1
	item := property.Props{vocab.KindKey: kind, vocab.OpensKey: TrueIf(kind != vocab.FieldEnd)}
	b.flushWords()
	switch {
	case kind == vocab.FieldStart:
		f := readField{start: len(b.tokens), codes: &story.Codes{}}
		if form := n.Child("ffData"); form != nil && b.afford(DefinitionCopies*len(form.Raw)) {
			f.form = ooxml.Scan(strings.Clone(form.Raw), b.stream.Prefix()).Next()
		}
		b.fields = append(b.fields, f)
	case top < 0:
	case kind == vocab.FieldResult && !b.fields[top].hasResult:
		b.hideCode(b.fields[top])
		b.fields[top].hasResult, b.fields[top].shown = true, len(b.withinFields)
	case kind == vocab.FieldEnd:
		item[markup.KeyImplied] = TrueIf(b.endField(b.fields[top], rPr, t))
		b.fields = b.fields[:top]
	}
	return item
}

func (b *bodyReader) fieldCode(n *ooxml.Node, t wordfile.Tracking) Token {
	item := Token{props: property.Props{vocab.KindKey: vocab.FieldCode, vocab.TextKey: n.Text(), vocab.OpensKey: "true"}}
	if top := len(b.fields) - 1; top >= 0 {
		b.fields[top].code, item.codes = vocab.JoinCode(b.fields[top].code, strings.Clone(n.Text())), b.fields[top].codes
		item.codes.Add(n.Text(), t.Inserted != nil, t.Deleted != nil)
	} else {
		b.kept[UnshownText]++
	}
	return item
}

// hideCode is for a field whose code has just ended. Word shows nothing of that, not even a paragraph's end.
func (b *bodyReader) hideCode(f readField) {
	for last := len(b.withinFields) - 1; last >= 0 && b.withinFields[last] > f.start; last-- {
		t := &b.tokens[b.withinFields[last]]
		endsMore := t.kind == endToken && (!slices.Equal(t.path, b.path) || b.origin.Sources[t.source-1].Section != "")
		t.isHidden, b.withinFields = !endsMore, b.withinFields[:last]
	}
}

// endField gives one that has no result the words that Word shows for it, and reports whether there are any.
func (b *bodyReader) endField(f readField, rPr *ooxml.Node, t wordfile.Tracking) (isImplied bool) {
	if verb := numbering.VerbOf(f.code); !f.hasResult || verb == "SET" || verb == "ASK" {
		b.hideCode(f)
	} else if len(b.withinFields) > f.shown {
		return false
	}
	words := b.impliedBy(f.code, f.form)
	if words != "" && !f.hasResult {
		b.addItem(property.Props{vocab.KindKey: vocab.FieldResult, vocab.OpensKey: "true"}, t)
	}
	return b.addImplied(words, rPr, t)
}

func (b *bodyReader) addImplied(words string, rPr *ooxml.Node, t wordfile.Tracking) bool {
	if words != "" {
		b.addWords(story.OneLine.Replace(words), b.runDef(rPr), b.hides(b.readFormat(rPr)), t)
		b.flushWords()
	}
	return words != ""
}

// silentFields show nothing in their place.
var silentFields = markup.SetOf("XE TC TA RD SET ASK PRINT PRIVATE ADVANCE NEXT NEXTIF SKIPIF IF FORMTEXT HYPERLINK ADDIN")

// impliedBy gives the words of a field whose result is not in the file. If Word would show some that we cannot know, it lists the field.
func (b *bodyReader) impliedBy(code string, form *ooxml.Node) (words string) {
	verb := numbering.VerbOf(code)
	if numbering.CountsWithList(code) && b.catalog.Catalog.ListNames == nil {
		b.catalog.NameLists()
	}
	words = story.Implied(verb, code, form)
	if words == "" && verb != "" && !silentFields[verb] {
		b.kept["computed field"]++
	}
	return words
}
