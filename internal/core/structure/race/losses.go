package race

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// noteLosses adds a register for each of some lines whose formatting by one side of a pair was lost to the patches of the other.
// It judges by the sheet that has both. HasWords searches the whole of the newest text.
func noteLosses(lost map[string]string, lines text.Lines, p pair, both *sheet.Sheet, hasWords func(string) bool) {
	f, rewriting, formatting := lines.Text, p.rewriting, p.formatting
	patches := f.Diff(rewriting.From, rewriting.To)
	changed := stored.ReformattedBetween(f, rewriting.From, formatting.From, formatting.To, patches)
	if changed.IsEmpty() {
		return
	}
	base := sheet.AsOf(f, rewriting.From, formatting.From)
	informed := sheet.NewPlan(changed.Over(base), vocab.NoEdit, 0)
	whole := patches
	if len(patches) > 1 && rewriting.From == formatting.To {
		whole = rejoined(base, patches, f.Diff(p.base, rewriting.From))
	}
	rewrite.Apply(informed, whole)
	c := comparison{base, sheet.AsOf(f, rewriting.To, rewriting.To.Join(formatting.To)), informed.Sheet, patches, lost, map[int]bool{}}
	for _, b := range lines.Brushes {
		c.isTypedOver[b.At] = c.isTypedOver[b.At] || b.IsTypedOver
	}
	marks := slices.DeleteFunc(slices.Clone(changed.Marks()), func(m sheet.FirstMark) bool {
		return !m.IsStyled || read.IsListed(both, read.FormattingPrefix+string(m.Stored.ID()))
	})
	written := c.readWritten()
	read.NoteMissed(lost, base, c.checkWords(changed.Stretches(), written), c.checkLines(marks), patches)
	cuts := &cuts{placer: newPlacer(lost, f, rewriting.From, base), both: both, isOneEdit: rewriting.To.Sum() == rewriting.From.Sum()+1, hasWords: hasWords}
	cuts.note(append(c.droppedWords(changed.Stretches(), whole, written), c.droppedLines(marks)...))
}

// noteUncompared adds a register for each of some lines that has a brush.
func noteUncompared(lost map[string]string, lines text.Lines, p pair) {
	base := sheet.At(lines.Text, p.rewriting.From)
	placer, end := newPlacer(lost, lines.Text, p.rewriting.From, base), -1
	for _, b := range lines.Brushes {
		if b.At > end {
			line := base.ParagraphAt(b.At)
			placer.noteOn(line, b.At, cmp.Or(strings.Join(b.Cuts, " "), base.Text(line.From, min(line.To, line.From+longestQuoted))))
			end = line.To
		}
	}
}

const longestQuoted = 200

// rejoined makes one again of the patches that only some earlier ones, which led to their base, have parted.
func rejoined(base *sheet.Sheet, patches, earlier []text.Patch) (whole []text.Patch) {
	ends, shift := map[int]int{}, 0 // of what those inserted, by where that begins
	for _, p := range earlier {
		length := utf8.RuneCountInString(p.Insert)
		ends[p.At+shift], shift = p.At+shift+length, shift+length-p.Delete
	}
	for n := 1; len(patches) > 0; patches, n = patches[n:], 1 {
		end := patches[0].At + patches[0].Delete
		for ; n < len(patches) && ends[end] == patches[n].At; n++ {
			end = patches[n].At + patches[n].Delete
		}
		whole = append(whole, rewrite.Whole(base, patches[0].At, end, patches[:n]))
	}
	return whole
}

// A comparison is of the sheet that some patches left, with the one that the rule for plain edits would have left had
// it seen the formatting. Its methods note what is lost by that rule. They return what the rule cannot answer for,
// since it follows no words from one line to another.
type comparison struct {
	base, actual, informed *sheet.Sheet
	patches                []text.Patch
	lost                   map[string]string
	// isTypedOver has the offsets of patches that join one edit's cut with another's typing. Those new words are no heirs, since the old may yet be pasted.
	isTypedOver map[int]bool
}

func (c comparison) checkWords(stretches []sheet.Span, written *written) (doubtful []sheet.Span) {
	for _, stretch := range stretches {
		at, words := c.deletedOf(stretch)
		if len(words) > 0 && written.lacks(stretch.Look) {
			read.NoteLost(c.lost, c.base, at, quoteOf(words))
		} else if len(words) > 0 && !written.hasCarried(words, stretch.Look) {
			doubtful = append(doubtful, stretch)
		}
	}
	return doubtful
}

func (c comparison) checkLines(marks []sheet.FirstMark) (doubtful []sheet.FirstMark) {
	if len(marks) == 0 {
		return nil
	}
	actual, due := linesByID(c.actual), linesByID(c.informed)
	for _, m := range marks {
		id := m.Stored.ID()
		if slices.ContainsFunc(due[id], func(at int) bool { return !slices.Contains(actual[id], at) }) {
			line := c.base.ParagraphAt(m.At)
			read.NoteLost(c.lost, c.base, m.At, c.base.Text(line.From, line.To))
		} else if actual[id] == nil || len(deleting(c.patches, m.At, m.At+1)) == 0 {
			doubtful = append(doubtful, m)
		}
	}
	return doubtful
}

func linesByID(s *sheet.Sheet) map[sheet.ID][]int {
	starts := map[sheet.ID][]int{}
	for line := range s.Paragraphs(0, s.Len()) {
		for id := range line.IDs() {
			starts[id] = append(starts[id], line.From)
		}
	}
	return starts
}

// deleting gives the patches that delete any of some characters.
func deleting(patches []text.Patch, from, to int) (found []text.Patch) {
	first, _ := slices.BinarySearchFunc(patches, from, func(p text.Patch, at int) int { return p.At + p.Delete - 1 - at })
	for _, p := range patches[first:] {
		if p.At >= to {
			break
		} else if p.Delete > 0 {
			found = append(found, p)
		}
	}
	return found
}

// A word is one of which at least a part was both formatted and deleted.
type word struct{ part, whole string }

// deletedOf gives the words that the patches delete of a stretch, and where the first are.
func (c comparison) deletedOf(stretch sheet.Span) (at int, words []word) {
	for _, p := range deleting(c.patches, stretch.From, stretch.To) {
		from, to := max(p.At, stretch.From), min(p.At+p.Delete, stretch.To)
		deleted := c.base.Text(from, to)
		parts := strings.Fields(deleted)
		if len(parts) == 0 {
			continue
		}
		from += utf8.RuneCountInString(deleted[:strings.Index(deleted, parts[0])])
		if words == nil {
			at = from
		}
		for i, whole := range read.WholeWords(c.base, from, from+utf8.RuneCountInString(strings.TrimSpace(deleted))) {
			words = append(words, word{parts[i], whole})
		}
	}
	return at, words
}

func quoteOf(words []word) string {
	parts := make([]string, len(words))
	for i, w := range words {
		parts[i] = w.part
	}
	return strings.Join(parts, " ")
}

// written is all that some patches inserted.
type written struct {
	runs []run
	// missing has each key and value that the rule for plain edits would have given some of it, and that this lacks.
	missing map[change]bool
	words   map[text.Look]string // see with
}

type run struct {
	words string
	look  text.Look
}

// A change is a key of a stretch's look, and its value.
type change struct{ key, value string }

func (c comparison) readWritten() *written {
	w, shift := &written{missing: map[change]bool{}, words: map[text.Look]string{}}, 0
	for _, p := range c.patches {
		from, length := p.At+shift, utf8.RuneCountInString(p.Insert)
		for is := range c.actual.Spans(from, from+length) {
			w.runs = append(w.runs, run{c.actual.Text(is.From, is.To), is.Look})
			for due := range c.informed.Spans(is.From, is.To) {
				for key, value := range sheet.Changes(is.Look, due.Look) {
					w.missing[change{key, "=" + value}] = true
				}
			}
		}
		w.runs, shift = append(w.runs, run{words: "\n"}), shift+length-p.Delete
	}
	return w
}

func (w *written) lacks(changes text.Look) bool {
	for key, value := range changes.All() {
		if w.missing[change{key, value}] {
			return true
		}
	}
	return false
}

// hasCarried is false if the first or the last of some words is written again, and never with some changes.
func (w *written) hasCarried(words []word, changes text.Look) bool {
	isBare := func(x word) bool {
		return !strings.Contains(w.with(changes), x.part) && strings.Contains(w.with(""), x.whole)
	}
	return !isBare(words[0]) && !isBare(words[len(words)-1])
}

// with gives the words that have some changes, and a line feed in the place of any others.
func (w *written) with(changes text.Look) string {
	if words, found := w.words[changes]; found {
		return words
	}
	var out strings.Builder
	for _, r := range w.runs {
		words := r.words
		for key, value := range changes.All() {
			if "="+r.look.Get(key) != value {
				words = "\n"
			}
		}
		out.WriteString(words)
	}
	w.words[changes] = out.String()
	return out.String()
}
