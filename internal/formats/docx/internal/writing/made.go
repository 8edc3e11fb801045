package writing

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// The IDs of the bookmarks that were made here lie above those of the tracked changes, and within 31 bits.
const firstBookmark, bookmarkIDs = 1 << 30, 1 << 30

// WithXML gives an item that was made here what an imported one has. A note's mark gets its ID from noteMarks.
func WithXML(item property.Props) property.Props {
	if item[vocab.MadeKey] == "" {
		return item
	}
	kind := item[vocab.KindKey]
	if kind == vocab.Bookmark {
		name := item[vocab.TargetKey]
		id := ` w:id="` + strconv.FormatUint(firstBookmark+xxhash.Sum64String(name)%bookmarkIDs, 10) + `"`
		return item.With(property.Props{markup.KeyXML: "<w:bookmarkStart" + id + ` w:name="` + ooxml.Escape(name) + `"/><w:bookmarkEnd` + id + "/>"})
	}
	more := property.Props{markup.KeyRun: "true"}
	if vocab.IsNote(kind) {
		ownMark := strings.Repeat(` w:customMarkFollows="1"`, markup.OneIf(item[vocab.LabelKey] != ""))
		more[markup.KeyRunXML], more[markup.KeyXML] = markup.Wrapped("rPr", Superscript), "<w:"+kind+"Reference"+ownMark+` w:id="0"/>`
	}
	for name, part := range reading.FieldParts {
		if part == kind {
			more[markup.KeyXML] = `<w:fldChar w:fldCharType="` + name + `"/>`
		}
	}
	return item.With(more)
}

const Superscript = `<w:vertAlign w:val="superscript"/>`

var listOfParagraph = regexp.MustCompile(`<w:numId w:val="[^"]*"/>`)

// madeNoteXML writes a note as it came in a reply, or in the file's style for those, or else in the size that Word gives them.
func (e *Exporter) madeNoteXML(content sheet.Props, id string, known catalog.Styles) string {
	if theirs := content.Get(KeyNoteXML); theirs != "" {
		if !strings.Contains(ooxml.Scan(theirs, "w:").Peek().Tag, "xmlns:w=") {
			theirs = strings.Replace(theirs, " ", markup.DeclareW+" ", 1)
		}
		theirs = listOfParagraph.ReplaceAllStringFunc(theirs, func(named string) string {
			return markup.Valued("numId", e.numberOf(ooxml.Parse(named).Val("numId")))
		})
		return WithID(ooxml.Scan(e.reworded(ooxml.Scan(theirs, "w:").Next(), content), "w:").Next(), id)
	}
	kind, pPr, rPr := content.Get(vocab.KindKey), "", `<w:sz w:val="20"/>`
	for _, style := range known.Styles {
		if strings.EqualFold(style.Name, kind+" text") && style.Text["hidden"] != true {
			pPr, rPr = markup.Wrapped("pPr", `<w:pStyle w:val="`+ooxml.Escape(style.ID)+`"/>`), ""
		}
	}
	xml := []string{"<w:" + kind + markup.DeclareW + ` w:id="` + id + `">`}
	number := "<w:r>" + markup.Wrapped("rPr", Superscript) + "<w:" + kind + "Ref/></w:r>"
	xml = append(xml, "<w:p>", pPr, number, story.Run(rPr, " "))
	open := "" // the code of the link that is being written
	setLink := func(code string) {
		if open != "" && code != open {
			xml = append(xml, story.FieldEnd(rPr))
		}
		if code != "" && code != open {
			xml = append(xml, story.FieldStart(rPr, code))
		}
		open = code
	}
	drafts.EachRun(vocab.Agreed(e.Doc.Sheet, content), func(words string, look text.Look) {
		link := ""
		for id := range vocab.RangesIn(look) {
			if field := e.Doc.Sheet.Content(id); vocab.IsLink(field) {
				link = vocab.CodeOf(field)
			}
		}
		setLink(link)
		for line := range strings.Lines(words) {
			line, ends := strings.CutSuffix(line, "\n")
			xml = append(xml, story.Run(withHeldLook(rPr, look), line))
			if ends {
				xml = append(xml, "</w:p><w:p>", pPr)
			}
		}
	})
	return strings.Join(xml, "") + "</w:p></w:" + kind + ">"
}

// addMadeNotes also relates their part to the pictures and the links that they brought.
func (e *Exporter) addMadeNotes() (err error) {
	for _, kind := range wordfile.NoteKinds {
		xml := strings.Join(e.madeNotes[kind], "")
		if xml == "" {
			continue
		}
		err = cmp.Or(err, e.needNotesPart(kind))
		part, carried := e.File.Part(kind+"s"), wordfile.CarriedParts(e.Doc.Sheet, func(id string) bool { return strings.Contains(xml, id) })
		err = cmp.Or(err, e.File.Append(part, xml), e.File.Add(part, carried...))
	}
	return err
}

// needNotesPart makes one if the file has none. Word expects it to begin with the lines that it draws above the notes.
func (e *Exporter) needNotesPart(kind string) error {
	name, xml := e.File.Part(kind+"s"), markup.XMLHeader+"<w:"+kind+"s"+markup.DeclareW+">"
	if e.File.Has(name) {
		return nil
	}
	for i, line := range []string{"separator", "continuationSeparator"} {
		xml += "<w:" + kind + ` w:type="` + line + `" w:id="` + strconv.Itoa(i-1) + `"><w:p><w:r><w:` + line + "/></w:r></w:p></w:" + kind + ">"
	}
	if xml += "</w:" + kind + "s>"; name != "" {
		return e.File.Put(name, xml)
	}
	part := wordfile.AddedPart{ID: "rIdAdded" + kind + "s", Relation: markup.OfficeRelationship + kind + "s", Target: kind + "s.xml", Kind: markup.WordType + kind + "s+xml", Content: xml}
	e.File.Related = append(slices.Clip(e.File.Related), ooxml.Relationship{ID: part.ID, Type: kind + "s", Target: e.newPart(kind + "s")})
	if e.clean {
		e.scrubber.File = e.File
	} else {
		e.Pruner.File = e.File
	}
	return e.File.Add(e.File.MainPart, part)
}

// reworded gives the XML of a file's note the words that it has been given here. All else in it stays as it was.
func (e *Exporter) reworded(note *ooxml.Node, content sheet.Props) string {
	const ours = "reworded" // an attribute that no file's own change has
	agreed := vocab.Agreed(e.Doc.Sheet, content)
	wanted, looks := strings.TrimSpace(agreed.Text), looksIn(agreed, func(text.Look) bool { return true })
	shift := len(looks) - utf8.RuneCountInString(strings.TrimLeftFunc(agreed.Text, unicode.IsSpace))
	s := story.Read(note, wordfile.StylesOf(e.Doc.Catalog))
	words := s.Words(story.AsAgreed)
	lead := utf8.RuneCountInString(words) - utf8.RuneCountInString(strings.TrimLeftFunc(words, unicode.IsSpace))
	var patches []story.Patch
	for _, p := range rewrite.Differences(strings.TrimSpace(words), wanted) {
		patches = append(patches, story.Patch{At: lead + p.At, Delete: p.Delete, Insert: p.Insert, By: " " + ours + `="1"`, Restyle: restyleBy(looks[p.At+shift:])})
		shift += utf8.RuneCountInString(p.Insert) - p.Delete
	}
	xml := s.Revise(story.AsAgreed, patches)
	if note.Prefix() != "w:" && !strings.Contains(note.Tag, "xmlns:w=") {
		xml = strings.Replace(xml, " ", markup.DeclareW+" ", 1)
	}
	return story.Decide(ooxml.Scan(xml, note.Prefix()).Next(), func(_ int, n *ooxml.Node) story.Verdict {
		if n.Attr(ours) != "" {
			return story.Accepted
		}
		return story.Pending
	})
}

var ownMarkApart = regexp.MustCompile(`(customMarkFollows="(?:1|true|on)"[^>]*/>)</w:r>(<w:r>(?:<w:rPr>(?:<[^>]*/>)*</w:rPr>)?)(<w:t(?: [^>]*)?>)([^<&\s])([^<]*)`)

// withOwnMarks moves a note's own mark into the run of its reference, since LibreOffice looks for it only there.
// The mark is the whole next run if that has a style or a script, and otherwise its first character.
func withOwnMarks(paragraph string) string {
	return ownMarkApart.ReplaceAllStringFunc(paragraph, func(apart string) string {
		m := ownMarkApart.FindStringSubmatch(apart)
		reference, run, text, mark, rest := m[1], m[2], m[3], m[4], m[5]
		if strings.Contains(run, "vertAlign") || strings.Contains(run, "rStyle") {
			mark, rest = mark+rest, ""
		}
		if rest == "" {
			return reference + text + mark
		}
		return reference + text + mark + "</w:t></w:r>" + run + `<w:t xml:space="preserve">` + rest
	})
}

// KeyNoteXML is in the content of a note that came in a reply. It has the note's element, in the document's own styles and relationships.
const KeyNoteXML = "note_xml"
