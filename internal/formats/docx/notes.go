package docx

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/ooxml"
)

// A note that was added with changes tracked has its words in insertions of their own.
type note struct {
	agreed   reading
	author   string  // of its first insertion, if it has one
	accepted reading // with that author's changes
}

// A reading is a note's words, and the references among them.
type reading struct {
	words      string
	references []noteReference
}

func readingOf(note *ooxml.Node, author string) reading {
	r := reading{words: strings.Clone(strings.TrimSpace(wordsOf(note, only(author))))}
	for _, f := range referencesIn(note, author) {
		r.references = append(r.references, noteReference{f.at, strings.Clone(f.words), strings.Clone(f.code)})
	}
	return r
}

func (r reading) bytes() int {
	bytes := len(r.words)
	for _, reference := range r.references {
		bytes += 50 + len(reference.words) + len(reference.code)
	}
	return bytes
}

func (im *importer) readNote(holder *ooxml.Node) {
	read := note{agreed: readingOf(holder, "")}
	holder.Walk(func(n *ooxml.Node) bool {
		if read.author == "" && isInsertion(n.Name) {
			read.author = authorOf(n)
			read.accepted = readingOf(holder, read.author)
		}
		return read.author == ""
	})
	if im.afford(tokenBytes + 2*read.agreed.bytes() + 2*read.accepted.bytes()) {
		im.notes[[2]string{strings.Clone(holder.Name), strings.Clone(holder.Attr("id"))}] = read
	}
}

// note describes a note's mark.
func (b *bodyReader) note(reference *ooxml.Node, t tracking) token {
	kind := vocab.Footnote
	if reference.Name == "endnoteReference" {
		kind = vocab.Endnote
	}
	id := reference.Attr("id")
	note := b.notes[[2]string{kind, id}]
	item := property.Props{vocab.KindKey: kind, vocab.FormatKey: b.formats[kind]}
	shown := note.agreed
	if t.inserted != nil && t.inserted.author == note.author {
		shown, item[keyNote], item[keyAuthor] = note.accepted, id, note.author
	}
	count := len(shown.references)
	if count > 0 && b.noteReferences+count <= mostNoteReferences && b.affordAgain(2*tokenBytes*count+shown.bytes()) {
		b.noteReferences += count
		item[keyNote] = id
	} else {
		shown.references = nil
	}
	if own := reference.Attr("customMarkFollows"); own == "1" || own == "true" {
		item[vocab.LabelKey] = "*"
	}
	b.afford(definitionCopies * shown.bytes())
	return token{props: item, note: &shown}
}

// slice gives a note's words, with a range for each reference.
func (r reading) slice(b *vocab.Builder) sheet.Slice {
	if len(r.references) == 0 {
		return sheet.Slice{Text: r.words}
	}
	story, done := b.NewStory(), 0
	write := func(to int) {
		story.Lines(r.words[done:to])
		done = to
	}
	for _, reference := range r.references {
		if at := reference.at; done <= at && at <= len(r.words) && strings.HasPrefix(r.words[at:], reference.words) {
			write(at)
			story.Item(vocab.Store(property.Props{vocab.KindKey: vocab.SimpleField, vocab.TargetKey: reference.code}))
			write(at + len(reference.words))
			story.Item(vocab.Store(property.Props{vocab.KindKey: vocab.WrapperEnd}))
		}
	}
	write(len(r.words))
	return story.Finish()
}
