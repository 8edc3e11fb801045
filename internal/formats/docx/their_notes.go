package docx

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
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// keyNoteXML is in the content of a note that came in a reply. It has the note's element, in the document's own styles and relationships.
const keyNoteXML = "note_xml"

// writtenNotes are the footnotes or the endnotes of a file, as they are written.
type writtenNotes struct {
	root    string
	byID    map[string]string
	related map[string]ooxml.Relationship
}

func (r *Reading) notesOf(kind string) *writtenNotes {
	if r.notesParts[kind] == nil {
		name, p := r.part(kind+"s"), &writtenNotes{byID: map[string]string{}, related: map[string]ooxml.Relationship{}}
		related, _ := r.Relationships(name) // Reading the file has checked those, and the part.
		for _, r := range related {
			p.related[r.ID] = r
		}
		if s, err := r.Stream(name); err == nil {
			_, root := s.Root()
			p.root = strings.Clone(cmp.Or(root, &ooxml.Node{}).Tag)
			_ = r.Each(name, func(n *ooxml.Node) { p.byID[strings.Clone(n.Attr("id"))] = strings.Clone(n.Raw) })
		}
		r.notesParts[kind] = p
	}
	return r.notesParts[kind]
}

// noteXML gives one of their notes with its changes accepted, and with only what it shows, since that is all that a reviewer can have seen.
// It is empty for one that can come only as its words.
func (t *translator) noteXML(r *Reading, mark *piece) string {
	notes := r.notesOf(mark.kind)
	xml := notes.byID[mark.noteName()[1]]
	if !strings.HasPrefix(xml, "<w:") {
		return ""
	}
	xml = story.Decide(ooxml.Scan(xml, "w:").Next(), func(int, *ooxml.Node) story.Verdict { return story.Accepted })
	shown := discretion{secrets: ourDraft, styles: stylesOf(r.doc.Catalog), text: func() string { return "" }}
	xml = shown.discreet(unrepeatable.ReplaceAllString(xml, ""), false)
	if isReply := t.isComputed != nil; isReply {
		xml = t.withoutStrangeProperties(xml, mark.kind)
	}
	isWhole := true
	xml = rewriting(parsed(xml), func(n *ooxml.Node) (open, end string, keepsContent bool) {
		switch open = n.Tag; n.Name {
		case "footnoteReference", "endnoteReference":
			if ours := t.ourMarkOf(r, [2]string{strings.TrimSuffix(n.Name, "Reference"), n.Attr("id")}); ours != nil {
				return withID(n, ours.noteName()[1]), "", false
			}
			return "", "", false
		case "numId":
			return valued(n.Name, t.listInNote(n.Attr("val"))), "", false
		case "pStyle", "tblStyle":
			return valued(n.Name, t.visibleStyle(n.Attr("val"))), "", false
		case "rPr":
			return t.restyled(n), "", false
		}
		for name, id := range n.Attrs() {
			if related, found := notes.related[id]; found && strings.Contains(name, ":") && !strings.HasPrefix(name, "w:") {
				carried := carry(t.plan, r.file, related)
				open, isWhole = strings.NewReplacer(name+`="`+id+`"`, name+`="`+carried+`"`, name+"='"+id+"'", name+`="`+carried+`"`).Replace(open), isWhole && carried != ""
			}
		}
		return open, endTagOf(n), true
	})
	if !isWhole {
		return ""
	}
	return withNamespaces(xml, notes.root)
}

// listInNote names a list as the Catalog does. One that the imported file has too keeps its look.
func (t *translator) listInNote(theirs string) string {
	list := t.from.doc.Catalog.List(theirs)
	if list == nil {
		return "none"
	} else if reflect.DeepEqual(list, t.into.doc.Catalog.List(theirs)) {
		return theirs
	}
	return t.defineList(theirs)
}

// ourMarkOf finds the mark of the imported note that has the words of one of theirs, if just one has. Editors renumber their IDs.
func (t *translator) ourMarkOf(r *Reading, theirs [2]string) *piece {
	if t.marksByWords == nil {
		t.findMarks()
	}
	words := cmp.Or(r.notes[theirs], &part{}).draft().view(isProposed).Words
	if marks := t.marksByWords[[2]string{theirs[0], strings.TrimSpace(words)}]; len(marks) == 1 {
		return marks[0]
	}
	t.hasLostMark = true
	return nil
}

// findMarks has those of the text, and then those within notes, by the words that were imported.
func (t *translator) findMarks() {
	t.marksByWords = map[[2]string][]*piece{}
	found, wordsOf := map[[2]string]*piece{}, map[[2]string]string{}
	add := func(mark *piece, words string) {
		mark = cmp.Or(found[mark.noteName()], mark)
		if key := [2]string{mark.kind, strings.TrimSpace(words)}; !slices.Contains(t.marksByWords[key], mark) {
			t.marksByWords[key], found[mark.noteName()] = append(t.marksByWords[key], mark), mark
		}
	}
	for _, l := range t.into.lines {
		for _, p := range l.pieces {
			if p.note != "" && p.item[vocab.MadeKey]+p.item[vocab.CopyKey] == "" {
				add(new(p), vocab.Agreed(t.plan.Sheet, t.plan.Content(p.note)).Text)
			}
		}
	}
	var within []*piece
	for _, kind := range noteKinds {
		_ = t.into.file.Each(t.into.file.part(kind+"s"), func(note *ooxml.Node) { // Its import has checked it.
			s := story.Read(note, stylesOf(t.into.doc.Catalog))
			wordsOf[[2]string{kind, strings.Clone(note.Attr("id"))}] = strings.Clone(s.Agreed())
			for _, p := range s.Pieces {
				if p.Note[0] != "" {
					within = append(within, &piece{kind: p.Note[0], item: property.Props{keyXML: "<w:" + p.Note[0] + `Reference w:id="` + ooxml.Escape(p.Note[1]) + `"/>`}})
				}
			}
		})
	}
	for _, mark := range within {
		add(mark, wordsOf[mark.noteName()])
	}
}

// wordsOfNote gives one of theirs, in which a character stands for each mark of another note.
func (t *translator) wordsOfNote(r *Reading, note part) sheet.Slice {
	const standIn = "\uffff" // No XML has it.
	var marks []sheet.Slice
	note.pieces = slices.Clone(note.pieces)
	for i, piece := range note.pieces {
		if piece.Note[0] == "" || piece.Deleted != nil {
			continue
		}
		note.pieces[i].Words = ""
		if ours := t.ourMarkOf(r, piece.Note); ours != nil {
			note.pieces[i].Words, marks = standIn, append(marks, sheet.Words(piece.Words, text.Look("").With(vocab.MarkOfKey, string(ours.note))))
		}
	}
	v := note.draft().view(isProposed)
	words := t.wordsOfPart(v, v.trimmed())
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
func (t *translator) visibleStyle(theirs string) string {
	id := t.styles[strings.ToLower(t.from.doc.Catalog.Style(theirs).Name)]
	if t.into.doc.Catalog.Style(id).Text["hidden"] == "true" {
		return ""
	}
	return id
}

// restyled gives a run of theirs the document's style, or else the formatting that their style gave it.
func (t *translator) restyled(rPr *ooxml.Node) string {
	was := readRunProperties(rPr).With(property.Props{keyXML: elementsOf(rPr, nil).String()})
	if was["style"] == "" {
		return rPr.Raw
	}
	now := maps.Clone(was)
	if now["style"] = t.visibleStyle(was["style"]); now["style"] == "" {
		for _, name := range keptInNotes {
			now[name] = cmp.Or(now[name], t.from.doc.Catalog.Style(was["style"]).Text[name])
		}
	}
	return runProperties(was, now)
}

// legibleProperties cannot make words unreadable.
var legibleProperties = setOf("pStyle rStyle rPr b bCs i iCs u strike caps smallCaps vertAlign rFonts lang numPr")

// withoutStrangeProperties keeps any other only if a note of the document has just that. A reviewer is shown a note as plain words, and the survey lists what goes.
func (t *translator) withoutStrangeProperties(xml, kind string) string {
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
		for _, kind := range noteKinds {
			_ = t.into.file.Each(t.into.file.part(kind+"s"), func(note *ooxml.Node) { // Its import has checked it.
				eachProperty(note, func(n *ooxml.Node) { t.inOurNotes[kind+n.Raw] = t.inOurNotes[kind+n.Raw] || !isSeparator(note) })
			})
		}
	}
	note, goes := parsed(xml), map[*ooxml.Node]bool{}
	eachProperty(note, func(n *ooxml.Node) { goes[n] = !t.inOurNotes[kind+n.Raw] })
	return replacing(note, func(n *ooxml.Node) (string, bool) { return "", goes[n] })
}
