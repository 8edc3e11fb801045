package writing

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// updateParts gives the file its notes, headers and footers as they now are. The rest of an export then takes them for the file's own.
func (e *Exporter) updateParts() error {
	marks, err := e.noteMarks()
	for _, kind := range wordfile.NoteKinds {
		if len(marks) > 0 {
			err = cmp.Or(err, e.File.Amend(e.File.Part(kind+"s"), func(n *ooxml.Node) string { return e.withCopies(n, marks[[2]string{n.Name, n.Attr("id")}]) }))
		}
	}
	err = cmp.Or(err, e.addMadeNotes(), e.renumberUnrecordedHeaders())
	for _, id := range vocab.Headers(e.Doc.Sheet) {
		content := e.Doc.Sheet.Content(id)
		root, failure := e.File.Whole(content.Get(vocab.TargetKey))
		if err = cmp.Or(err, failure); err != nil {
			break
		}
		if xml := e.withTheirChanges(e.updatedHeader(root, id), content); xml != root.Raw {
			err = e.File.Put(content.Get(vocab.TargetKey), markup.XMLHeader+xml)
		}
	}
	if err = cmp.Or(err, e.emptyUnshownHeaders()); e.turn != nil && err == nil {
		err = e.turn.TrackHeaders()
	}
	return err
}

// A noteMark is one whose note may not go out as it came.
type noteMark struct {
	wordfile.Tracking
	content sheet.Props
	theirs  *wordfile.Part                 // for a turn, the note in their wording
	copyID  string                         // A pasted copy has its original's ID, but in a file each mark needs a note of its own.
	values  map[reading.PlacedWords]string // of the references that are out of date
}

// noteMarks returns them by the kind and the ID that their notes have in the file. It gives the copies their own IDs.
func (e *Exporter) noteMarks() (marks map[[2]string][]noteMark, err error) {
	marks, last := map[[2]string][]noteMark{}, map[string]int{}
	styles := sync.OnceValue(e.Doc.Catalog.Styles)
	e.madeNotes = map[string][]string{}
	for _, l := range e.Lines {
		for i, p := range l.Pieces {
			if p.Note == "" {
				continue
			}
			kind, reference := p.Kind, ooxml.Scan(p.Item[markup.KeyXML], "w:").Next()
			mark := noteMark{Tracking: p.Tracking, content: cmp.Or(e.Doc.Sheet.Content(p.Note), e.Weave.Content(p.Note)), values: reading.ValuesIn(e.Doc, p.Note)}
			if e.turn != nil {
				mark.theirs = e.turn.TheirNote(p.Note)
			}
			if p.Item[vocab.CopyKey] != "" || p.Item[vocab.MadeKey] != "" {
				if _, isKnown := last[kind]; !isKnown {
					err = cmp.Or(err, e.File.Each(e.File.Part(kind+"s"), func(n *ooxml.Node) {
						id, _ := n.Int("id")
						last[kind] = max(last[kind], id)
					}))
				}
				last[kind]++
				mark.copyID = strconv.Itoa(last[kind])
				l.Pieces[i].Item = p.Item.With(property.Props{markup.KeyXML: WithID(reference, mark.copyID)})
			}
			if p.Item[vocab.MadeKey] != "" {
				note := ooxml.Scan(e.withFields(e.madeNoteXML(mark.content, mark.copyID, styles()), mark.content, drafts.IsAgreed, story.AsAgreed), "w:").Next()
				e.madeNotes[kind] = append(e.madeNotes[kind], e.negotiatedNote(reading.WithValues(note, wordfile.StylesOf(e.Doc.Catalog), mark.values), mark))
			} else if len(mark.values) > 0 || e.turn != nil || mark.IsLater() || cmp.Or(mark.copyID, p.Item[markup.KeySuggestions], p.Item[markup.KeyAuthor], p.Item[markup.KeyDeleter], p.Item[vocab.RewordedKey]) != "" {
				original := [2]string{kind, reference.Attr("id")}
				marks[original] = append(marks[original], mark)
			}
		}
	}
	return marks, err
}

// withCopies gives the XML to write for a child of a notes part.
func (e *Exporter) withCopies(n *ooxml.Node, marks []noteMark) string {
	var original string
	var copies strings.Builder
	for _, mark := range marks {
		switch {
		case copies.Len() > longestLine:
			e.Err = errTooLong
		case mark.copyID != "":
			xml := WithID(ooxml.Scan(e.negotiatedNote(e.updated(n, mark), mark), n.Prefix()).Next(), mark.copyID)
			copies.WriteString(e.renumbered(Unrepeatable.ReplaceAllString(xml, "")))
		case original == "":
			original = e.negotiatedNote(e.updated(n, mark), mark)
		}
	}
	return cmp.Or(original, n.Raw) + copies.String()
}

// updated gives a note with its changes as they have been decided, the words that it has been given, and its references as they should now read.
func (e *Exporter) updated(note *ooxml.Node, mark noteMark) string {
	xml := e.asDecided(note, mark.content, mark.Tracking)
	if mark.content.Get(vocab.RewordedKey) != "" {
		xml = e.withFields(e.reworded(ooxml.Scan(xml, note.Prefix()).Next(), mark.content), mark.content, drafts.IsAgreed, story.AsAgreed)
	}
	return reading.WithValues(ooxml.Scan(xml, note.Prefix()).Next(), wordfile.StylesOf(e.Doc.Catalog), mark.values)
}

// asDecided is given how a note's mark is tracked. A change that is neither accepted nor pending counts as rejected.
func (e *Exporter) asDecided(holder *ooxml.Node, content sheet.Props, mark wordfile.Tracking) string {
	suggestions := strings.Split(content.Get(markup.KeySuggestions), " ")
	// A turn tracks as ours only a mark that the agreed text has, so the insertion that it came with has been accepted.
	isAccepted := mark.Inserted == nil || e.turn != nil && mark.Inserted == e.turn.Ours()
	return story.Decide(holder, func(i int, n *ooxml.Node) story.Verdict {
		isSuggested, author := i < len(suggestions) && suggestions[i] != "", story.RevisionOf(n).Author
		switch {
		case isSuggested && vocab.IsAccepted(e.Doc.Sheet, suggestions[i]):
			return story.Accepted
		case isSuggested && e.pending[suggestions[i]] != nil:
			return story.Pending
		case isSuggested:
			return story.Rejected
		case author == content.Get(markup.KeyAuthor) && isAccepted:
			return story.Accepted
		case author == content.Get(markup.KeyDeleter) && mark.Deleted == nil:
			return story.Rejected
		}
		return story.Pending
	})
}

func WithID(n *ooxml.Node, id string) string {
	tag := n.TagWith(func(local, value string) (string, bool) {
		if local == "id" {
			return id, true
		}
		return value, true
	})
	return tag + n.Raw[len(n.Tag):]
}

// Unrepeatable is what names a place or a change, and so may be in a file only once.
var Unrepeatable = regexp.MustCompile(`<\w+:(bookmark|commentRange|perm)(Start|End)\s[^>]*/>|<\w+:commentReference\s[^>]*/>|\sw14:paraId="[^"]*"`)

var RevisionID = regexp.MustCompile(`(<\w+:(?:ins|del|moveFrom|moveTo)\s(?:[^>]*\s)?\w+:id=")-?\d*"`)
