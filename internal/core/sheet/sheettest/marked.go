package sheettest

import (
	"fmt"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Build makes a document from a text in which ^ is a footnote, * turns bold on or off, and _ does the same for a link.
// Its paragraphs have the IDs A, B and so on, and every second one is centred. Its notes count from 1.
func Build(marked string) func(*sheet.Plan) {
	return func(p *sheet.Plan) {
		var look text.Look
		toggle := func(key string) { look = look.With(key, map[string]string{"": "1"}[look.Get(key)]) }
		lines, notes := 0, 0
		for _, r := range marked {
			switch r {
			case '^':
				notes++
				p.SetContent(sheet.ID(fmt.Sprint(notes)), sheet.Props("").With("type", "footnote"))
				p.SetPlace(sheet.ID(fmt.Sprint(notes)), sheet.Place{State: sheet.Firm, At: p.Len(), Order: notes})
			case '*':
				toggle("bold")
			case '_':
				toggle("@link")
			case '\n':
				mark := sheet.NewMark(sheet.ID('A'+rune(lines)), sheet.Props("").With("align", []string{"", "center"}[lines%2]))
				p.Append(sheet.Words("\n", mark.On(look)))
				lines++
			default:
				p.Append(sheet.Words(string(r), look))
			}
		}
	}
}

// Marked is a short description of what Build made, after some edits. A note is [1], or [1?] if it is unsure.
// A paragraph ends with its ID, which is + if it is new, then ? if it is in doubt, and its alignment: <B? center>. Loose notes come last.
func Marked(s *sheet.Sheet) string {
	var out strings.Builder
	var last text.Look
	for at, r := range []rune(s.Text(0, s.Len()) + "\x00") {
		for _, o := range s.Objects(at, at) {
			fmt.Fprintf(&out, "[%s%s]", o.ID, map[sheet.State]string{sheet.Unsure: "?"}[o.State])
		}
		for _, toggle := range []struct{ key, sign string }{{"bold", "*"}, {"@link", "_"}} {
			if s.LookAt(at).Get(toggle.key) != last.Get(toggle.key) {
				out.WriteString(toggle.sign)
			}
		}
		if last = s.LookAt(at); r == '\n' {
			out.WriteString(markedEnd(s.ParagraphAt(at)))
		} else if at < s.Len() {
			out.WriteRune(r)
		}
	}
	for _, o := range s.AllObjects() {
		if o.State == sheet.Loose {
			fmt.Fprintf(&out, " loose:%s", o.ID)
		}
	}
	return out.String()
}

func markedEnd(line sheet.Paragraph) string {
	id := string(line.ID())
	if len(id) != 1 {
		id = "+"
	}
	if line.Props().Get("doubt") != "" {
		id += "?"
	}
	return "<" + strings.TrimSpace(id+" "+line.Props().Get("align")) + ">"
}
