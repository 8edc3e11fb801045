package docx

import (
	"cmp"
	"maps"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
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
		case "footnoteReference", "endnoteReference", "numPr":
			return "", "", false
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
var legibleProperties = setOf("pStyle rStyle rPr b bCs i iCs u strike caps smallCaps vertAlign rFonts lang")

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
