package docx

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// updateParts gives the file its notes, headers and footers as they now are. The rest of an export then takes them for the file's own.
func (e *exporter) updateParts() error {
	marks, err := e.noteMarks()
	for _, kind := range noteKinds {
		if len(marks) > 0 {
			err = cmp.Or(err, e.file.Amend(e.file.part(kind+"s"), func(n *ooxml.Node) string { return e.withCopies(n, marks[[2]string{n.Name, n.Attr("id")}]) }))
		}
	}
	err = cmp.Or(err, e.addMadeNotes(), e.renumberUnrecordedHeaders())
	for _, id := range vocab.Headers(e.doc.Sheet) {
		content := e.doc.Sheet.Content(id)
		root, failure := e.file.Whole(content.Get(vocab.TargetKey))
		if err = cmp.Or(err, failure); err != nil {
			break
		}
		if xml := e.withTheirChanges(e.updatedHeader(root, id), content); xml != root.Raw {
			err = e.file.Put(content.Get(vocab.TargetKey), xmlHeader+xml)
		}
	}
	if err = cmp.Or(err, e.emptyUnshownHeaders()); e.turn != nil && err == nil {
		err = e.turn.trackHeaders()
	}
	return err
}

// A noteMark is one whose note may not go out as it came.
type noteMark struct {
	tracking
	content sheet.Props
	theirs  *part                  // for a turn, the note in their wording
	copyID  string                 // A pasted copy has its original's ID, but in a file each mark needs a note of its own.
	values  map[placedWords]string // of the references that are out of date
}

// noteMarks returns them by the kind and the ID that their notes have in the file. It gives the copies their own IDs.
func (e *exporter) noteMarks() (marks map[[2]string][]noteMark, err error) {
	marks, last := map[[2]string][]noteMark{}, map[string]int{}
	styles := sync.OnceValue(e.doc.Catalog.Styles)
	e.madeNotes = map[string][]string{}
	for _, l := range e.lines {
		for i, p := range l.pieces {
			if p.note == "" {
				continue
			}
			kind, reference := p.kind, ooxml.Scan(p.item[keyXML], "w:").Next()
			mark := noteMark{tracking: p.tracking, content: cmp.Or(e.doc.Sheet.Content(p.note), e.weave.Content(p.note)), values: valuesIn(e.doc, p.note)}
			if e.turn != nil {
				mark.theirs = e.turn.theirNote(p.note)
			}
			if p.item[vocab.CopyKey] != "" || p.item[vocab.MadeKey] != "" {
				if _, isKnown := last[kind]; !isKnown {
					err = cmp.Or(err, e.file.Each(e.file.part(kind+"s"), func(n *ooxml.Node) {
						id, _ := n.Int("id")
						last[kind] = max(last[kind], id)
					}))
				}
				last[kind]++
				mark.copyID = strconv.Itoa(last[kind])
				l.pieces[i].item = p.item.With(property.Props{keyXML: withID(reference, mark.copyID)})
			}
			if p.item[vocab.MadeKey] != "" {
				note := ooxml.Scan(e.withFields(e.madeNoteXML(mark.content, mark.copyID, styles()), mark.content, isAgreed, story.AsAgreed), "w:").Next()
				e.madeNotes[kind] = append(e.madeNotes[kind], e.negotiatedNote(withValues(note, stylesOf(e.doc.Catalog), mark.values), mark))
			} else if len(mark.values) > 0 || e.turn != nil || mark.isLater() || cmp.Or(mark.copyID, p.item[keySuggestions], p.item[keyAuthor], p.item[keyDeleter], p.item[vocab.RewordedKey]) != "" {
				original := [2]string{kind, reference.Attr("id")}
				marks[original] = append(marks[original], mark)
			}
		}
	}
	return marks, err
}

// withCopies gives the XML to write for a child of a notes part.
func (e *exporter) withCopies(n *ooxml.Node, marks []noteMark) string {
	var original string
	var copies strings.Builder
	for _, mark := range marks {
		switch {
		case copies.Len() > longestLine:
			e.err = errTooLong
		case mark.copyID != "":
			xml := withID(ooxml.Scan(e.negotiatedNote(e.updated(n, mark), mark), n.Prefix()).Next(), mark.copyID)
			copies.WriteString(e.renumbered(unrepeatable.ReplaceAllString(xml, "")))
		case original == "":
			original = e.negotiatedNote(e.updated(n, mark), mark)
		}
	}
	return cmp.Or(original, n.Raw) + copies.String()
}

// updated gives a note with its changes as they have been decided, the words that it has been given, and its references as they should now read.
func (e *exporter) updated(note *ooxml.Node, mark noteMark) string {
	xml := e.asDecided(note, mark.content, mark.tracking)
	if mark.content.Get(vocab.RewordedKey) != "" {
		xml = e.withFields(e.reworded(ooxml.Scan(xml, note.Prefix()).Next(), mark.content), mark.content, isAgreed, story.AsAgreed)
	}
	return withValues(ooxml.Scan(xml, note.Prefix()).Next(), stylesOf(e.doc.Catalog), mark.values)
}

// asDecided is given how a note's mark is tracked. A change that is neither accepted nor pending counts as rejected.
func (e *exporter) asDecided(holder *ooxml.Node, content sheet.Props, mark tracking) string {
	suggestions := strings.Split(content.Get(keySuggestions), " ")
	// A turn tracks as ours only a mark that the agreed text has, so the insertion that it came with has been accepted.
	isAccepted := mark.inserted == nil || e.turn != nil && mark.inserted == e.turn.ours()
	return story.Decide(holder, func(i int, n *ooxml.Node) story.Verdict {
		isSuggested, author := i < len(suggestions) && suggestions[i] != "", story.RevisionOf(n).Author
		switch {
		case isSuggested && vocab.IsAccepted(e.doc.Sheet, suggestions[i]):
			return story.Accepted
		case isSuggested && e.pending[suggestions[i]] != nil:
			return story.Pending
		case isSuggested:
			return story.Rejected
		case author == content.Get(keyAuthor) && isAccepted:
			return story.Accepted
		case author == content.Get(keyDeleter) && mark.deleted == nil:
			return story.Rejected
		}
		return story.Pending
	})
}

func withID(n *ooxml.Node, id string) string {
	tag := n.TagWith(func(local, value string) (string, bool) {
		if local == "id" {
			return id, true
		}
		return value, true
	})
	return tag + n.Raw[len(n.Tag):]
}

// unrepeatable is what names a place or a change, and so may be in a file only once.
var unrepeatable = regexp.MustCompile(`<\w+:(bookmark|commentRange|perm)(Start|End)\s[^>]*/>|<\w+:commentReference\s[^>]*/>|\sw14:paraId="[^"]*"`)

var revisionID = regexp.MustCompile(`(<\w+:(?:ins|del|moveFrom|moveTo)\s(?:[^>]*\s)?\w+:id=")-?\d*"`)
