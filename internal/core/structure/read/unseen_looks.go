package read

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A move writes a copy of its words as it saw them, so formatting that it had not seen lands on deleted characters, and no sheet shows those.
// Both edits therefore write one register for the line. It has rival values just if neither had seen the other.

// FormattingPrefix begins the key of such a register, which is also the ID of its item.
const FormattingPrefix = "looks-"

// Formatting is the Kind of that.
const Formatting = "formatting"

// A value is one of these, an extent, and then the ID of its edit, or a fingerprint of that. A move's goes on with a line of its words.
const (
	formatted = "f"
	cut       = "c" // The line has gone, but may be pasted.
	moved     = "m"
	raced     = "!" // comes before another, whose rival nobody has looked at yet
)

// looksKey knows a line of plain text by its words, since that has no ID.
func looksKey(s *sheet.Sheet, line sheet.Paragraph) string {
	if id := line.ID(); id != "" {
		return FormattingPrefix + string(id)
	}
	return FormattingPrefix + "-" + vocab.Fingerprint(s.Text(line.From, line.To))
}

// An extent is some characters of a line, which can be compared only with those of the same wording.
type extent struct {
	wording  string // a fingerprint
	from, to int
}

func (e extent) String() string { return fmt.Sprintf("%s %d %d\n", e.wording, e.from, e.to) }

func extentIn(value string) (e extent) {
	_, _ = fmt.Sscan(strings.TrimPrefix(value, raced)[1:], &e.wording, &e.from, &e.to) // What cannot be read matches no wording.
	return e
}

func (e extent) mayOverlap(other extent) bool {
	return e.wording != other.wording || e.from < other.to && other.from < e.to
}

// racedMove is the value of a move or a cut that has missed some formatting, or "".
func racedMove(values []string) string {
	for _, value := range values {
		isMissed := func(other string) bool {
			return strings.HasPrefix(other, formatted) && extentIn(other).mayOverlap(extentIn(value))
		}
		if move, hasRaced := strings.CutPrefix(value, raced); hasRaced || !strings.HasPrefix(value, formatted) && slices.ContainsFunc(values, isMissed) {
			return move
		}
	}
	return ""
}

// MovesAndFormatting gives the registers that a plan must write, by their keys. It is given those of NoteMissed.
func MovesAndFormatting(p *sheet.Plan, paints []text.Paint, missed map[string]string) map[string]string {
	base, values := p.Base(), map[string]string{}
	note := func(line sheet.Paragraph, kind string, from, to int, rest string) {
		key := looksKey(base, line)
		e := extent{vocab.Fingerprint(base.Text(line.From, min(line.To, line.From+longestCompared))), from - line.From, to - line.From}
		for _, earlier := range append(base.RivalValues(key), values[key]) { // A rival may not have seen those either.
			if line.To-line.From > longestCompared || strings.HasPrefix(earlier, kind) && extentIn(earlier).wording != e.wording {
				e.from, e.to = 0, line.To-line.From+1
			} else if strings.HasPrefix(earlier, kind) {
				e.from, e.to = min(e.from, extentIn(earlier).from), max(e.to, extentIn(earlier).to)
			}
		}
		value := kind + e.String() + rest
		if move := racedMove(base.RivalValues(key)); move != "" && p.Value(key) != "" {
			value = raced + move
		} else if missed[key] != "" && kind == moved {
			value = raced + value
		} else if missed[key] != "" {
			value = missed[key]
		}
		values[key] = value
	}
	var last sheet.Span
	for _, paint := range FormattedBy(paints) {
		if last.From <= paint.From && paint.To <= last.To {
			continue
		}
		last.From, last.To = paint.From, paint.To
		for line := range base.Paragraphs(paint.From, paint.To-1) {
			if len(values) >= mostNoted {
				return values
			}
			note(line, formatted, paint.From, paint.To, vocab.Fingerprint(p.Edit()))
			if line.To-line.From > longestCompared {
				last.To = line.To + 1
			}
		}
	}
	maps.Copy(values, missed)
	patches, isWritten := p.Patches(), map[string]bool{}
	for _, patch := range patches {
		for words := range strings.SplitSeq(patch.Insert, "\n") {
			isWritten[words] = true
		}
	}
	for _, patch := range slices.DeleteFunc(patches, func(patch text.Patch) bool { return patch.Delete == 0 }) {
		for line := range base.Paragraphs(patch.At, patch.At+patch.Delete-1) {
			if len(values) >= mostNoted {
				return values
			}
			from, to := max(line.From, patch.At), min(line.To, patch.At+patch.Delete)
			if words := base.Text(from, to); strings.TrimSpace(words) != "" && isWritten[words] {
				quote, _ := sheet.CutRunes(words, longestMoved)
				note(line, moved, from, to, p.Edit()+"\n"+quote)
			} else if from < to && to-from == line.To-line.From && line.To < patch.At+patch.Delete && line.ID() != "" {
				note(line, cut, from, to, p.Edit())
			}
		}
	}
	return values
}

const (
	longestCompared = 4096   // characters of a line. A longer one counts whole
	longestMoved    = 40     // the characters that a register quotes
	mostNoted       = 50_000 // lines, as many as one request may change
)

// unknownWording is that of a register which a settlement has written.
const unknownWording = "unknown"

// ListWordsOnly lists the line in which some words begin, which a settlement has brought back without their structure.
func ListWordsOnly(p *sheet.Plan, at int, words string) {
	at += len(words) - len(strings.TrimLeft(words, "\n"))
	quote, _ := sheet.CutRunes(strings.TrimSpace(words), longestMoved)
	p.SetValue(looksKey(p.Sheet, p.ParagraphAt(at)), raced+moved+extent{wording: unknownWording}.String()+p.Edit()+"\n"+quote)
}

// formattingToCheck has an item on each such line. One that was moved, and that can no longer be told, is loose.
func (d *Document) formattingToCheck() (items []Item) {
	var lines map[string]sheet.Paragraph
	cuts := map[string]string{}
	for key, values := range d.Sheet.AllRivalValues(FormattingPrefix) {
		move := racedMove(values)
		if move == "" {
			continue
		}
		if extentIn(move).wording == cutWording {
			cuts[key] = move
			continue
		}
		line, found := d.Find(sheet.ID(key[len(FormattingPrefix):]))
		if !found && lines == nil {
			lines = map[string]sheet.Paragraph{}
			for _, line := range d.Paragraphs() {
				lines[looksKey(d.Sheet, line)] = line
			}
		}
		if !found {
			line, found = lines[key]
		}
		_, rest, _ := strings.Cut(move, "\n")
		edit, words, _ := strings.Cut(rest, "\n")
		it := Item{ID: key, Kind: Formatting, State: sheet.Loose.String(), Text: words, Edit: edit, Reason: Unseen}
		if extentIn(move).wording == unknownWording {
			it.Reason = WordsOnly
		}
		if found {
			items = append(items, d.itemOn(line.From, line.To, it))
		} else if move[:1] == moved {
			items = append(items, it)
		}
	}
	return slices.Concat(items, d.pastedToCheck(cuts), d.cutStylesToCheck())
}
