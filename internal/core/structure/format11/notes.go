package format11

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
	"quillmesh.dev/quillmesh/internal/wire"
)

// referencesIn gives those that the import recorded for a note. Early imports recorded none, but kept the file.
func (b *builder) referencesIn(note pins.Item) []pins.NoteReference {
	if recorded := note.Props[pins.ItemReferences]; recorded != "" || len(b.inFile) == 0 {
		return pins.NoteReferences(recorded)
	}
	found := b.inFile[[2]string{note.Type(), ooxml.Scan(note.Props["xml"], "w:").Next().Attr("id")}]
	if b.fromFile+len(found) > vocab.MostNoteReferences {
		return nil
	}
	b.fromFile += len(found)
	return found
}

// referencesInFile reads the notes of a package again. The import has read them once, and so has found any fault and counted their memory.
func referencesInFile(kept []byte) map[[2]string][]pins.NoteReference {
	r := wire.NewReader(kept)
	r.Bytes() // The file follows what an export knows of its paragraphs.
	file, err := ooxml.OpenArchive(r.Rest(), func(int) bool { return true })
	if err != nil {
		return nil
	}
	found := map[[2]string][]pins.NoteReference{}
	read := func(note *ooxml.Node) {
		for _, result := range story.Read(note, story.WithoutStyles).Results() {
			if vocab.GivesNumber(result.Code) {
				name := [2]string{strings.Clone(note.Name), strings.Clone(note.Attr("id"))}
				found[name] = append(found[name], pins.NoteReference{At: result.At, Words: result.Words, Code: strings.Clone(result.Code)})
			}
		}
	}
	_, related, _ := file.Main()
	for _, part := range related {
		if part.Type == "footnotes" || part.Type == "endnotes" {
			_ = file.Each(part.Target, read)
		}
	}
	return found
}
