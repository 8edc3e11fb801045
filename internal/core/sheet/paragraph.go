package sheet

import (
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// ID names a paragraph or an object within its document. It has only ASCII letters and digits.
type ID string

// Props are the properties of a paragraph or an object, by name.
type Props = text.Look

// Mark is a paragraph's ID and its properties. It is stored as the first keys in the look of the paragraph's \n.
//
// What is stored there are the properties that the paragraph was made with. One that is set later is a register under
// the ID, so that it stays with the paragraph when a concurrent edit splits or moves that. A Mark that a Sheet
// returns has both.
//
// The ID is a key, and not a value. So if concurrent edits each give one \n an ID, it answers to both, and loses
// nothing that was set under either. A paragraph that has only ever been plain text has none.
type Mark text.Look

const (
	idKeyPrefix = "#"
	propsKey    = "$"
	// FirstKey is the least key that a look may have besides those of a mark.
	FirstKey = "%"
)

// IsIDKey reports whether a key of a look is one by which a paragraph answers to an ID.
func IsIDKey(key string) bool { return strings.HasPrefix(key, idKeyPrefix) }

// endID is that of the last paragraph until an edit gives it another.
const endID ID = "end"

// NewMark returns the mark of a paragraph with one ID.
func NewMark(id ID, props Props) Mark {
	return Mark(text.Look("").With(idKeyPrefix+string(id), "1")).WithProps(props)
}

// IDs yields all that the paragraph answers to, in order.
func (m Mark) IDs() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for key := range text.Look(m).All() {
			if id, isID := strings.CutPrefix(key, idKeyPrefix); isID && !yield(ID(id)) {
				return
			}
		}
	}
}

// ID is the first of its IDs, or nothing.
func (m Mark) ID() ID {
	for id := range m.IDs() {
		return id
	}
	return ""
}

// Has reports whether the paragraph answers to an ID.
func (m Mark) Has(id ID) bool { return text.Look(m).Get(idKeyPrefix+string(id)) != "" }

// WithID returns a mark that also answers to an ID.
func (m Mark) WithID(id ID) Mark { return Mark(text.Look(m).With(idKeyPrefix+string(id), "1")) }

// Props are the paragraph's properties.
func (m Mark) Props() Props { return Props(text.Look(m).Get(propsKey)) }

// WithProps keeps the IDs, and replaces all the properties.
func (m Mark) WithProps(props Props) Mark { return Mark(text.Look(m).With(propsKey, string(props))) }

// On returns the look of a \n that has this mark, and is otherwise like the look given.
func (m Mark) On(look text.Look) text.Look {
	_, rest := splitMark(look)
	return text.Look(m) + rest
}

func splitMark(look text.Look) (Mark, text.Look) {
	mark, rest := look.Split(FirstKey)
	return Mark(mark), rest
}

// Paragraph is a line of the text. Its \n is at To, unless it is the last.
type Paragraph struct {
	From, To int
	Mark
}

// ParagraphAt returns the one that has an offset, which is clamped to the text.
func (s *Sheet) ParagraphAt(at int) (paragraph Paragraph) {
	for paragraph = range s.Paragraphs(at, at) {
		break
	}
	return paragraph
}

// Paragraphs yields those that have any of the offsets from to to, both included.
func (s *Sheet) Paragraphs(from, to int) iter.Seq[Paragraph] {
	return func(yield func(Paragraph) bool) {
		length := s.Len()
		from, to := min(max(from, 0), length), min(max(to, from), length)
		start, current := s.lineStart(from), s.current
		if to-from > longestRead {
			current = s.currentOfMany()
		}
		for end, look := range lineEnds(s.source, from, length) {
			mark, _ := splitMark(look)
			if !yield(Paragraph{start, end, current(mark)}) || end >= to {
				return
			}
			start = end + 1
		}
		yield(Paragraph{start, length, s.current(s.storedEnd())})
	}
}

func (s *Sheet) lineStart(at int) int {
	for size := firstRead; at > 0; at, size = at-size, min(2*size, longestRead) {
		words := s.Text(max(0, at-size), at)
		if i := strings.LastIndexByte(words, '\n'); i >= 0 {
			return at - utf8.RuneCountInString(words[i+1:])
		}
	}
	return 0
}

// storedEnd has the IDs that any head gives the last paragraph, as a \n would.
func (s *Sheet) storedEnd() Mark {
	heads := s.source.Heads(endKey)
	if len(heads) == 0 {
		return NewMark(endID, "")
	}
	mark := text.Look(strings.TrimPrefix(heads[0].Value, isSet))
	for _, head := range heads[1:] {
		if head.Strength == text.Converting {
			break // It says only what the paragraph was before any other.
		}
		for id := range Mark(strings.TrimPrefix(head.Value, isSet)).IDs() {
			mark = mark.With(idKeyPrefix+string(id), "1")
		}
	}
	return Mark(mark)
}

// isSet begins the value of a register that can be set to nothing, which differs from not being set.
const isSet = "="

func propertyKey(id ID, name string) string { return propertyPrefix + string(id) + "/" + name }

// Current gives a paragraph what has been set under its IDs, though it may have left the text.
func (s *Sheet) Current(mark Mark) Mark { return s.current(mark) }

// current adds what has been set since a paragraph was made. Among its IDs, the last decides.
func (s *Sheet) current(stored Mark) Mark {
	stored = stored.withSpread()
	props := stored.Props()
	for id := range stored.IDs() {
		for name, value := range s.setUnder(id) {
			props = props.With(name, value)
		}
	}
	return stored.WithProps(props)
}

// currentOfMany returns current for a long read. It reads all that has been set in one pass, and looks nothing up.
func (s *Sheet) currentOfMany() func(stored Mark) Mark {
	type setting struct {
		id          ID
		name, value string
	}
	var all []setting // Those of one ID are together.
	for key, heads := range s.source.Registers(propertyPrefix) {
		if value, set := strings.CutPrefix(valueOf(heads), isSet); set {
			id, name, _ := strings.Cut(key[len(propertyPrefix):], "/")
			all = Append(all, setting{ID(id), name, value})
		}
	}
	first := make(map[ID]int, len(all))
	for i, x := range slices.Backward(all) {
		first[x.id] = i
	}
	return func(stored Mark) Mark {
		stored = stored.withSpread()
		for id := range stored.IDs() {
			for i, found := first[id]; found && i < len(all) && all[i].id == id; i++ {
				stored = stored.WithProps(stored.Props().With(all[i].name, all[i].value))
			}
		}
		return stored
	}
}

// setUnder yields the properties that have been set under an ID. An empty value removes one.
func (s *Sheet) setUnder(id ID) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		prefix := propertyKey(id, "")
		for key, heads := range s.source.Registers(prefix) {
			if value, set := strings.CutPrefix(valueOf(heads), isSet); set && !yield(key[len(prefix):], value) {
				return
			}
		}
	}
}
