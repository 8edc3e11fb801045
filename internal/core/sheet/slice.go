package sheet

import (
	"errors"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Slice is a range of a sheet. Inserting it brings back its words, looks, paragraphs and objects.
// It names its objects, whose contents stay in the document.
type Slice struct {
	Text string
	// Runs cover the Text from its start, and the rest has no look. The look of a \n has its paragraph's Mark.
	Runs []text.Run
	// Objects have offsets that count from its start. One at either end may stay with the character outside it, as a tracked note does.
	Objects []Object
}

// Words returns a slice with one look, and nothing else.
func Words(words string, look text.Look) (s Slice) {
	s.Add(words, look)
	return s
}

// Len is the number of its code points.
func (s Slice) Len() int { return utf8.RuneCountInString(s.Text) }

// Add appends words to a slice whose Runs cover it. It copies the Text, so build a long one with a Plan.
func (s *Slice) Add(words string, look text.Look) {
	s.Text, s.Runs = s.Text+words, appendRun(s.Runs, text.Run{Length: utf8.RuneCountInString(words), Look: look})
}

func appendRun(runs []text.Run, run text.Run) []text.Run {
	if last := len(runs) - 1; last >= 0 && runs[last].Look == run.Look {
		runs[last].Length += run.Length
	} else if run.Length > 0 {
		runs = append(runs, run)
	}
	return runs
}

// Slice returns the characters [from, to), clamped to the text.
func (s *Sheet) Slice(from, to int) Slice {
	from, to = max(from, 0), min(to, s.Len())
	slice := Slice{Text: s.Text(from, to), Objects: s.ObjectsOn(from, to)}
	rest := slice.Text
	for run := range s.source.Runs(from, to) {
		var words string
		words, rest = CutRunes(rest, run.Length)
		mark, look := splitMark(run.Look)
		if mark == "" {
			slice.Runs = appendRun(slice.Runs, run)
			continue
		}
		marked := s.current(mark).On(look)
		for line := range strings.Lines(words) { // See MarkLines.
			bare := strings.TrimSuffix(line, "\n")
			slice.Runs = appendRun(slice.Runs, text.Run{Length: utf8.RuneCountInString(bare), Look: look})
			slice.Runs = appendRun(slice.Runs, text.Run{Length: len(line) - len(bare), Look: marked})
		}
	}
	for i := range slice.Objects {
		slice.Objects[i].At -= from
	}
	return slice
}

// Open reads the slice as a document of its own, whose objects have no contents.
func (s Slice) Open() *Sheet {
	const key = 1<<64 - 1 // A plan on it must have another, and 0 is the usual choice.
	p := NewPlan(Empty(), "", key)
	p.Replace(0, 0, s)
	return p.Sheet
}

// Encode returns the slice in the form in which it is stored.
func (s Slice) Encode() string {
	var w wire.Writer
	w.Text(s.Text)
	w.Count(len(s.Runs))
	for _, run := range s.Runs {
		w.Count(run.Length)
		w.Text(string(run.Look))
	}
	w.Count(len(s.Objects))
	for _, o := range s.Objects {
		o.write(&w)
	}
	return string(w)
}

// DecodeSlice undoes Encode. What it returns passes Check.
func DecodeSlice(encoded string) (s Slice, err error) {
	r := wire.NewReader([]byte(encoded))
	s.Text = r.Text()
	length := uint64(s.Len())
	for range r.Count() {
		s.Runs = append(s.Runs, text.Run{Length: int(r.Below(length + 1)), Look: text.Look(r.Text())})
	}
	for range r.Count() {
		s.Objects = append(s.Objects, readObject(r))
	}
	if err := r.End(); err != nil {
		return Slice{}, err
	}
	return s, s.Check()
}

// Check says what is wrong with a slice that came from outside. A Plan takes only those that pass.
func (s Slice) Check() error {
	if !utf8.ValidString(s.Text) {
		return errors.New("its text is not UTF-8")
	}
	rest := s.Text
	for _, run := range s.Runs {
		var words string
		if words, rest = CutRunes(rest, run.Length); run.Length <= 0 || utf8.RuneCountInString(words) < run.Length {
			return errors.New("its runs do not fit its text")
		}
		mark, _ := splitMark(run.Look)
		if !run.Look.IsValid() || !mark.isValid() {
			return errors.New("one of its looks is malformed")
		}
		if mark != "" && strings.Trim(words, "\n") != "" {
			return errors.New("a character that ends no paragraph has a paragraph's mark")
		}
	}
	length, seen := s.Len(), map[ID]bool{}
	for _, o := range s.Objects {
		if !o.ID.IsValid() || seen[o.ID] {
			return errors.New("an object's ID is malformed, or is given twice")
		}
		if o.State != Unsure && o.State != Firm || o.Side > text.Right || o.At < 0 || o.At > length {
			return errors.New("an object has no place in it")
		}
		seen[o.ID] = true
	}
	return nil
}

// IsValid reports whether an ID that came from outside may be used.
func (id ID) IsValid() bool {
	const longest = 64
	return id != "" && len(id) <= longest && !strings.ContainsFunc(string(id), func(r rune) bool {
		return !('0' <= r && r <= '9' || 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z')
	})
}

func (m Mark) isValid() bool {
	for key, value := range text.Look(m).All() {
		id, isID := strings.CutPrefix(key, idKeyPrefix)
		if !(isID && ID(id).IsValid() || key == propsKey && Props(value).IsValid()) {
			return false
		}
	}
	return true
}

// CutRunes parts a string behind its first n code points.
func CutRunes(s string, n int) (before, rest string) {
	at := 0
	for n > 0 && at < len(s) {
		end := at + min(n, len(s)-at) // Each has a byte at least.
		for end < len(s) && !utf8.RuneStart(s[end]) {
			end++
		}
		n, at = n-text.CountRunes([]byte(s[at:end])), end
	}
	return s[:at], s[at:]
}
