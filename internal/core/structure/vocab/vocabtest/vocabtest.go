// Package vocabtest builds documents for tests, and writes out how they read.
package vocabtest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Build imports a text that has these signs:
//
//	# ## =        at a line's start: a clause, a subclause, a heading
//	*bold*        ~hidden~        ^[a footnote]        %, a picture
//	«name:words»  a bookmark      <address|words>      {code|words}
func Build(marked string) func(*sheet.Plan) {
	return func(p *sheet.Plan) {
		w := writer{Builder: vocab.NewBuilder(p, ""), rest: marked}
		vocab.AddCatalog(p, "", vocab.Catalog{})
		vocab.Insert(p, 0, 0, w.story())
		read.RecordTargets(p)
	}
}

type writer struct {
	*vocab.Builder
	rest       string
	paragraphs int
}

var lineStarts = map[string]property.Props{
	"# ": {"list": "legal", "level": "0"}, "## ": {"list": "legal", "level": "1"}, "= ": {"style": "Heading1"},
}

func (w *writer) upTo(sign string) (words string) {
	words, w.rest, _ = strings.Cut(w.rest, sign)
	return words
}

// story reads as far as the end of a note.
func (w *writer) story() sheet.Slice {
	story := w.NewStory()
	s, look, paragraph := story.Strand, text.Look(""), property.Def(0)
	item := func(kind string, opens bool, more ...string) {
		props := property.Props{vocab.KindKey: kind}
		for pair := range slices.Chunk(more, 2) {
			props[pair[0]] = pair[1]
		}
		if opens {
			props[vocab.OpensKey] = "true"
		}
		s.Item(vocab.Store(props))
	}
	for w.rest != "" {
		if sign, rest, _ := strings.Cut(w.rest, " "); s.AtStart() && lineStarts[sign+" "] != nil {
			paragraph, w.rest = w.Define(lineStarts[sign+" "]), rest
			continue
		}
		var sign string
		switch sign, w.rest = sheet.CutRunes(w.rest, 1); sign {
		case "]":
			return story.Finish()
		case "\n":
			w.paragraphs++
			s.EndParagraph(w.Mark(w.paragraphs, paragraph, nil), "")
			paragraph = 0
		case "*":
			look = map[bool]text.Look{true: w.Look(w.Define(property.Props{"bold": "true"}))}[look == ""]
		case "~":
			story.Hidden().Text(w.upTo("~"), text.Look("").With("hidden", "true"))
		case "^":
			w.upTo("[")
			item(vocab.Footnote, false, vocab.SliceKey, w.story().Encode())
		case "%":
			item(vocab.Picture, false)
		case "«":
			item(vocab.Bookmark, true, vocab.TargetKey, w.upTo(":"))
		case "»":
			item(vocab.Markup, false)
		case "<":
			item(vocab.Link, true, vocab.TargetKey, w.upTo("|"))
		case ">":
			item(vocab.WrapperEnd, false)
		case "{":
			item(vocab.FieldStart, true)
			item(vocab.FieldCode, true, vocab.TextKey, w.upTo("|"))
			item(vocab.FieldResult, true)
		case "}":
			item(vocab.FieldEnd, false)
		default:
			s.Text(sign, look)
		}
	}
	return story.Finish()
}

// Show writes out a sheet's view, and then its list To check. A paragraph has its label, and its cell as "row.column".
// A field is {words} or {words→value}, a link <words>, a note ^1[words], and any other object its kind or ~hidden words~.
func Show(s *sheet.Sheet) string {
	d := read.Open(s)
	var out strings.Builder
	rows := map[string]int{}
	for _, p := range d.View(0, s.Len(), s.Len()+1).Paragraphs {
		for _, cell := range p.Cells {
			rows[cell.Row] = cmp.Or(rows[cell.Row], len(rows)+1)
			fmt.Fprintf(&out, "|%d.%d| ", rows[cell.Row], cell.Column+1)
		}
		out.WriteString(strings.TrimPrefix(p.Label+" ", " "))
		signs := signsOf(p)
		for i, r := range []rune(p.Text + "\n") {
			out.WriteString(signs[p.From+i] + string(r))
		}
	}
	shown := strings.TrimSuffix(out.String(), "\n")
	for _, it := range d.ToCheck() {
		shown += fmt.Sprintf("? %s %s %s %q\n", it.Kind, it.State, it.Reason, it.Text)
	}
	return shown
}

// signsOf gives what comes before each character.
func signsOf(p read.ParagraphView) map[int]string {
	signs := map[int]string{}
	for _, run := range p.Runs {
		if run.Format["bold"] == true {
			signs[run.From], signs[run.To] = signs[run.From]+"*", "*"
		}
	}
	for _, o := range p.Objects {
		signs[o.At] += cmp.Or(map[string]string{vocab.Footnote: "^" + o.Label + "[" + o.Text + "]", vocab.Hidden: "~" + o.Text + "~"}[o.Kind], "("+o.Kind+")")
	}
	for _, f := range p.Fields {
		start, end := "{", strings.TrimSuffix("→"+f.Value, "→")+"}"
		if f.Kind == vocab.Link {
			start, end = "<", ">"
		}
		signs[f.From], signs[f.To] = signs[f.From]+start, end+signs[f.To]
	}
	return signs
}

// Find returns where some words first are in a sheet's text. It panics if they are not there.
func Find(s *sheet.Sheet, words string) (from, to int) {
	before, _, found := strings.Cut(s.Text(0, s.Len()), words)
	if !found {
		panic(fmt.Sprintf("%q is not in %q", words, before))
	}
	from = utf8.RuneCountInString(before)
	return from, from + utf8.RuneCountInString(words)
}
