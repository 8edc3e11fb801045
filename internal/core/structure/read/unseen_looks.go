package read

import (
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

// A value is one of these, and then the ID of its edit, or a fingerprint of that. A move's goes on with a line of its words.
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

// racedMove is the value of a move or a cut that has missed some formatting, or "".
func racedMove(values []string) string {
	isFormatting := func(value string) bool { return strings.HasPrefix(value, formatted) }
	for _, value := range values {
		if move, hasRaced := strings.CutPrefix(value, raced); hasRaced || !isFormatting(value) && slices.ContainsFunc(values, isFormatting) {
			return move
		}
	}
	return ""
}

// MovesAndFormatting gives the registers that a plan must write, by their keys.
func MovesAndFormatting(p *sheet.Plan, paints []text.Paint) map[string]string {
	base, values := p.Base(), map[string]string{}
	note := func(line sheet.Paragraph, value string) {
		key := looksKey(base, line)
		if move := racedMove(base.RivalValues(key)); move != "" && p.Value(key) != "" {
			value = raced + move
		}
		values[key] = value
	}
	var last sheet.Span
	for _, paint := range paints {
		if !paint.Reaches || paint.Key < sheet.FirstKey || last.From <= paint.From && paint.To <= last.To {
			continue
		}
		last.From = paint.From
		for line := range base.Paragraphs(paint.From, paint.To-1) {
			if len(values) >= mostNoted {
				return values
			}
			note(line, formatted+vocab.Fingerprint(p.Edit()))
			last.To = line.To + 1
		}
	}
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
				note(line, moved+p.Edit()+"\n"+quote)
			} else if from < to && to-from == line.To-line.From && line.To < patch.At+patch.Delete && line.ID() != "" {
				note(line, cut+p.Edit())
			}
		}
	}
	return values
}

const (
	longestMoved = 40     // the characters that a register quotes
	mostNoted    = 50_000 // lines, as many as one request may change
)

// formattingToCheck has an item on each such line. One that was moved, and that can no longer be told, is loose.
func (d *Document) formattingToCheck() (items []Item) {
	var lines map[string]sheet.Paragraph
	for key, values := range d.Sheet.AllRivalValues(FormattingPrefix) {
		move := racedMove(values)
		if move == "" {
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
		edit, words, _ := strings.Cut(move[1:], "\n")
		if it := (Item{ID: key, Kind: Formatting, State: sheet.Loose.String(), Text: words, Edit: edit, Reason: Unseen}); found {
			items = append(items, d.itemOn(line.From, line.To, it))
		} else if move[:1] == moved {
			items = append(items, it)
		}
	}
	return items
}
