package docx

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/ooxml"
)

// mostNoteReferences bounds those that an import records, since every export resolves them all. A note's count for each mark that names it.
const mostNoteReferences = 20_000

// A noteReference is a field within a note that gives the number of a clause or of another note.
type noteReference struct {
	at          int // where its words begin among the note's, in bytes
	words, code string
}

func (r noteReference) canFollow() bool {
	return vocab.GivesNumber(r.code) && r.words != "" && utf8.RuneCountInString(r.words) <= numbering.LongestReference && !strings.Contains(r.words, "\n")
}

// A noteField is one with the elements that hold its words.
type noteField struct {
	noteReference
	holders []*ooxml.Node
}

// referencesIn finds those of a note, as it reads with one author's tracked changes accepted, or with nobody's.
// It leaves out a field that is locked, or that holds another.
func referencesIn(note *ooxml.Node, author string) (found []noteField) {
	type openField struct {
		noteField
		hasResult, isLeftOut bool
	}
	var open []openField
	var words strings.Builder
	begin := func(n *ooxml.Node) {
		if len(open) > 0 {
			open[len(open)-1].isLeftOut = true
		}
		open = append(open, openField{isLeftOut: slices.Contains([]string{"1", "true", "on"}, n.Attr("fldLock"))})
	}
	end := func(f openField) {
		if f.hasResult && !f.isLeftOut {
			if f.words = words.String()[f.at:]; f.canFollow() {
				found = append(found, f.noteField)
			}
		}
	}
	var read func(n *ooxml.Node)
	read = func(n *ooxml.Node) {
		shown, goesOn := shownBy(n, words.Len() == 0, only(author))
		words.WriteString(shown)
		switch top, part := len(open)-1, n.Attr("fldCharType"); {
		case n.Name == "fldSimple":
			begin(n)
			open[top+1].code, open[top+1].at, open[top+1].hasResult = vocab.JoinCode("", n.Attr("instr")), words.Len(), true
		case part == "begin":
			begin(n)
		case top < 0:
		case part == "separate":
			open[top].at, open[top].holders, open[top].hasResult = words.Len(), nil, true
		case part == "end":
			end(open[top])
			open = open[:top]
		case n.Name == "instrText" || n.Name == "delInstrText":
			open[top].code = vocab.JoinCode(open[top].code, n.Text())
		case shown != "" && open[top].hasResult:
			open[top].holders = append(open[top].holders, n)
		}
		for child := range n.Children() {
			if goesOn {
				read(child)
			}
		}
		if top := len(open) - 1; n.Name == "fldSimple" && top >= 0 {
			end(open[top])
			open = open[:top]
		}
	}
	read(note)
	blank := words.Len() - len(strings.TrimLeftFunc(words.String(), unicode.IsSpace)) // which a note's words begin without
	for i := range found {
		found[i].at = max(0, found[i].at-blank)
	}
	return found
}

// A staleNote has references that are out of date.
type staleNote struct {
	author string               // whose tracked changes in it were accepted with its mark
	values map[[2]string]string // by their code and their words
}

// staleNotes are by their kind and ID.
type staleNotes map[[2]string]staleNote

func staleNotesOf(doc *read.Document) staleNotes {
	stale := staleNotes{}
	for _, o := range doc.Sheet.Objects(0, doc.Sheet.Len()) {
		content := doc.Sheet.Content(o.ID)
		if content.Get(keyNote) == "" {
			continue
		}
		note, words := staleNote{content.Get(keyAuthor), map[[2]string]string{}}, []rune(vocab.SliceOf(content).Text)
		for _, f := range doc.FieldsIn(o) {
			if f.Value != "" {
				note.values[[2]string{vocab.CodeOf(doc.Sheet.Content(f.ID)), string(words[f.From:f.To])}] = f.Value
			}
		}
		if len(note.values) > 0 {
			stale[[2]string{content.Get(vocab.KindKey), content.Get(keyNote)}] = note
		}
	}
	return stale
}

// updated gives the XML of a child of a notes part, with its references as they should now read.
func (stale staleNotes) updated(n *ooxml.Node) string {
	note, isStale := stale[[2]string{n.Name, n.Attr("id")}]
	if !isStale {
		return n.Raw
	}
	words := map[*ooxml.Node]string{}
	for _, f := range referencesIn(n, note.author) {
		if value := note.values[[2]string{f.code, f.words}]; value != "" {
			f.share(value, words)
		}
	}
	var b strings.Builder
	writeWithWords(&b, n, words, "t")
	return b.String()
}

// share divides a field's new words among its holders. What stays the same stays in its own run, which may be hidden.
func (f noteField) share(value string, words map[*ooxml.Node]string) {
	old, now := []rune(f.words), []rune(value)
	from, to := 0, len(old)
	for from < min(len(old), len(now))-1 && old[from] == now[from] {
		from++
	}
	for to > from && len(now) > from && old[to-1] == now[len(now)-1] {
		to, now = to-1, now[:len(now)-1]
	}
	if from == to && from > 0 { // What is only added goes with the character before it.
		from--
	}
	start := 0
	for _, holder := range f.holders {
		shown, _ := shownBy(holder, false, nobody)
		end := start + len([]rune(shown))
		switch rest := old[min(max(to, start), end):end]; {
		case start <= from && from < end:
			words[holder] = string(slices.Concat(now[start:], rest))
		case from < start && start < to:
			words[holder] = string(rest)
		}
		start = end
	}
}

// writeWithWords copies an element, but for some within its runs, in whose place it writes words.
func writeWithWords(b *strings.Builder, n *ooxml.Node, words map[*ooxml.Node]string, element string) {
	if n.Name == "" || n.IsEmpty() {
		b.WriteString(n.Raw)
		return
	}
	if n.Name == "del" {
		element = "delText"
	}
	b.WriteString(n.Tag)
	for child := range n.Children() {
		if now, isChanged := words[child]; isChanged {
			b.Write(appendElement(nil, n.Prefix()+element, now))
		} else {
			writeWithWords(b, child, words, element)
		}
	}
	b.WriteString(n.Close())
}
