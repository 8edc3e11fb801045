package translating

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// noteXML gives one of their notes with its changes accepted, and with only what it shows, since that is all that a reviewer can have seen.
// It is empty for one that can come only as its words.
func (t *Translator) noteXML(r *reading.Reading, mark *wordfile.Piece) string {
	notes := r.NotesOf(mark.Kind)
	xml := notes.ByID[mark.NoteName()[1]]
	if !strings.HasPrefix(xml, "<w:") {
		return ""
	}
	xml = story.Decide(ooxml.Scan(xml, "w:").Next(), func(int, *ooxml.Node) story.Verdict { return story.Accepted })
	shown := writing.Discretion{Secrets: wordfile.OurDraft, Styles: wordfile.StylesOf(r.Doc.Catalog), Text: func() string { return "" }}
	xml = shown.Discreet(writing.Unrepeatable.ReplaceAllString(xml, ""), false)
	if isReply := t.IsComputed != nil; isReply {
		xml = t.withoutStrangeProperties(xml, mark.Kind)
	}
	isWhole := true
	xml = markup.Rewriting(markup.Parsed(xml), func(n *ooxml.Node) (open, end string, keepsContent bool) {
		switch open = n.Tag; n.Name {
		case "footnoteReference", "endnoteReference":
			if ours := t.ourMarkOf(r, [2]string{strings.TrimSuffix(n.Name, "Reference"), n.Attr("id")}); ours != nil {
				return writing.WithID(n, ours.NoteName()[1]), "", false
			}
			return "", "", false
		case "numId":
			return markup.Valued(n.Name, t.listInNote(n.Attr("val"))), "", false
		case "pStyle", "tblStyle":
			return markup.Valued(n.Name, t.visibleStyle(n.Attr("val"))), "", false
		case "rPr":
			return t.restyled(n), "", false
		}
		for name, id := range n.Attrs() {
			if related, found := notes.Related[id]; found && strings.Contains(name, ":") && !strings.HasPrefix(name, "w:") {
				carried := wordfile.Carry(t.plan, r.File, related)
				open, isWhole = strings.NewReplacer(name+`="`+id+`"`, name+`="`+carried+`"`, name+"='"+id+"'", name+`="`+carried+`"`).Replace(open), isWhole && carried != ""
			}
		}
		return open, markup.EndTagOf(n), true
	})
	if !isWhole {
		return ""
	}
	return withNamespaces(xml, notes.Root)
}

// listInNote names a list as the Catalog does. One that the imported file has too keeps its look.
func (t *Translator) listInNote(theirs string) string {
	list := t.from.Doc.Catalog.List(theirs)
	if list == nil {
		return "none"
	} else if reflect.DeepEqual(list, t.into.Doc.Catalog.List(theirs)) {
		return theirs
	}
	return t.defineList(theirs)
}

// ourMarkOf finds the mark of the imported note that has the words of one of theirs, if just one has. Editors renumber their IDs.
func (t *Translator) ourMarkOf(r *reading.Reading, theirs [2]string) *wordfile.Piece {
	if t.marksByWords == nil {
		t.findMarks()
	}
	words := drafts.DraftOfPart(cmp.Or(r.Notes[theirs], &wordfile.Part{})).View(drafts.IsProposed).Words
	if marks := t.marksByWords[[2]string{theirs[0], strings.TrimSpace(words)}]; len(marks) == 1 {
		return marks[0]
	}
	t.HasLostMark = true
	return nil
}

// findMarks has those of the text, and then those within notes, by the words that were imported.
func (t *Translator) findMarks() {
	t.marksByWords = map[[2]string][]*wordfile.Piece{}
	found, wordsOf := map[[2]string]*wordfile.Piece{}, map[[2]string]string{}
	add := func(mark *wordfile.Piece, words string) {
		mark = cmp.Or(found[mark.NoteName()], mark)
		if key := [2]string{mark.Kind, strings.TrimSpace(words)}; !slices.Contains(t.marksByWords[key], mark) {
			t.marksByWords[key], found[mark.NoteName()] = append(t.marksByWords[key], mark), mark
		}
	}
	for _, l := range t.into.Lines {
		for _, p := range l.Pieces {
			if p.Note != "" && p.Item[vocab.MadeKey]+p.Item[vocab.CopyKey] == "" {
				add(new(p), vocab.Agreed(t.plan.Sheet, t.plan.Content(p.Note)).Text)
			}
		}
	}
	var within []*wordfile.Piece
	for _, kind := range wordfile.NoteKinds {
		_ = t.into.File.Each(t.into.File.Part(kind+"s"), func(note *ooxml.Node) { // Its import has checked it.
			s := story.Read(note, wordfile.StylesOf(t.into.Doc.Catalog))
			wordsOf[[2]string{kind, strings.Clone(note.Attr("id"))}] = strings.Clone(s.Agreed())
			for _, p := range s.Pieces {
				if p.Note[0] != "" {
					within = append(within, &wordfile.Piece{Kind: p.Note[0], Item: property.Props{markup.KeyXML: "<w:" + p.Note[0] + `Reference w:id="` + ooxml.Escape(p.Note[1]) + `"/>`}})
				}
			}
		})
	}
	for _, mark := range within {
		add(mark, wordsOf[mark.NoteName()])
	}
}

// wordsOfNote gives one of theirs, in which a character stands for each mark of another note.
func (t *Translator) wordsOfNote(r *reading.Reading, note wordfile.Part) sheet.Slice {
	const standIn = "\uffff" // No XML has it.
	var marks []sheet.Slice
	note.Pieces = slices.Clone(note.Pieces)
	for i, piece := range note.Pieces {
		if piece.Note[0] == "" || piece.Deleted != nil {
			continue
		}
		note.Pieces[i].Words = ""
		if ours := t.ourMarkOf(r, piece.Note); ours != nil {
			note.Pieces[i].Words, marks = standIn, append(marks, sheet.Words(piece.Words, text.Look("").With(vocab.MarkOfKey, string(ours.Note))))
		}
	}
	v := drafts.DraftOfPart(&note).View(drafts.IsProposed)
	words := t.WordsOfPart(v, v.Trimmed())
	if len(marks) == 0 {
		return words
	}
	p, at := sheet.NewPlan(words.Open(), "", 0), 0
	for i, before := range strings.Split(words.Text, standIn)[:min(len(marks), strings.Count(words.Text, standIn))] {
		at += utf8.RuneCountInString(before)
		p.Replace(at, at+1, marks[i])
		at += marks[i].Len()
	}
	return p.Slice(0, p.Len())
}

// visibleStyle gives the document's style with the name of one of theirs, unless that would hide words.
func (t *Translator) visibleStyle(theirs string) string {
	id := t.styles[strings.ToLower(t.from.Doc.Catalog.Style(theirs).Name)]
	if t.into.Doc.Catalog.Style(id).Text["hidden"] == "true" {
		return ""
	}
	return id
}

// restyled gives a run of theirs the document's style, or else the formatting that their style gave it.
func (t *Translator) restyled(rPr *ooxml.Node) string {
	was := markup.ReadRunProperties(rPr).With(property.Props{markup.KeyXML: markup.ElementsOf(rPr, nil).String()})
	if was["style"] == "" {
		return rPr.Raw
	}
	now := maps.Clone(was)
	if now["style"] = t.visibleStyle(was["style"]); now["style"] == "" {
		for _, name := range writing.KeptInNotes {
			now[name] = cmp.Or(now[name], t.from.Doc.Catalog.Style(was["style"]).Text[name])
		}
	}
	return markup.RunProperties(was, now)
}

// legibleProperties cannot make words unreadable.
var legibleProperties = markup.SetOf("pStyle rStyle rPr b bCs i iCs u strike caps smallCaps vertAlign rFonts lang numPr")

// withoutStrangeProperties keeps any other only if a note of the document has just that. A reviewer is shown a note as plain words, and the survey lists what goes.
func (t *Translator) withoutStrangeProperties(xml, kind string) string {
	eachProperty := func(holder *ooxml.Node, visit func(*ooxml.Node)) {
		holder.Walk(func(n *ooxml.Node) bool {
			for property := range n.Children() {
				if (n.Name == "rPr" || n.Name == "pPr") && !legibleProperties[property.Name] {
					visit(property)
				}
			}
			return true
		})
	}
	if t.inOurNotes == nil {
		t.inOurNotes = map[string]bool{}
		for _, kind := range wordfile.NoteKinds {
			_ = t.into.File.Each(t.into.File.Part(kind+"s"), func(note *ooxml.Node) { // Its import has checked it.
				eachProperty(note, func(n *ooxml.Node) { t.inOurNotes[kind+n.Raw] = t.inOurNotes[kind+n.Raw] || !writing.IsSeparator(note) })
			})
		}
	}
	note, goes := markup.Parsed(xml), map[*ooxml.Node]bool{}
	eachProperty(note, func(n *ooxml.Node) { goes[n] = !t.inOurNotes[kind+n.Raw] })
	return markup.Replacing(note, func(n *ooxml.Node) (string, bool) { return "", goes[n] })
}
