// Package clash lists the paragraphs that may read as nobody meant, though no conflict says so.
//
// The text merges by characters, and a conflict covers one place. But a move has two places, a figure has several characters,
// and a copy of a conflict's words is no conflict. So whatever meets one of those, and is not sure to be right, goes on the list To check.
// Nothing here starts a job or compares texts: an edit writes registers for the paragraphs that it touches, and the list reads those.
package clash

import (
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// Prefix and a paragraph's ID are the ID of its item, and the key of the register that holds it.
const Prefix = "clash-"

// Reason says why a paragraph is listed.
type Reason string

const (
	RacedMove   Reason = "raced_move"   // it was moved or cut while another edit changed it, so it may be there twice, or not at all
	MixedFigure Reason = "mixed_figure" // concurrent edits each changed a part of one figure
	MixedWords  Reason = "mixed_words"  // it has words that were taken from an open conflict
	Displaced   Reason = "displaced"    // a conflict was settled after the words around it had gone
	HalfMove    Reason = "half_move"    // only some of the suggestions that make a file's move have been accepted
	Unreverted  Reason = "unreverted"   // a revert has left it, since others have moved or changed it
	Misread     Reason = "misread"      // a writer who saw only the text has changed raised words, or worked beside some that are struck out
)

// Item is a paragraph that is listed.
type Item struct {
	ID        string // behind the Prefix. Mostly it is that of the Paragraph.
	Paragraph sheet.ID
	Reason    Reason
	Edit      string
	Words     string // its first, by which a person knows it once it has gone

	causes []string // the short names of the edits, without all of which it would not be listed
}

const longestQuote = 80

func (it Item) encode() string {
	return strings.Join(append([]string{string(it.Reason)}, it.causes...), " ") + "\n" + it.Words + "\n" + it.Edit
}

func decodeItem(id sheet.ID, value string) Item {
	head, rest, _ := strings.Cut(value, "\n")
	reason, causes, _ := strings.Cut(head, " ")
	words, edit, _ := strings.Cut(rest, "\n")
	return Item{string(id), id, Reason(reason), edit, words, strings.Fields(causes)}
}

// List has a plan list a line of some sheet. A line that has no ID is known only by its words.
func List(p *sheet.Plan, s *sheet.Sheet, line sheet.Paragraph, why Reason) {
	it := Item{Reason: why, Edit: p.Edit(), Words: s.Text(line.From, min(line.To, line.From+longestQuote)), causes: []string{shortName(p.Edit())}}
	it.add(p, keyOf(s, line))
}

// add keeps the causes of an item that the paragraph has already.
func (it Item) add(p *sheet.Plan, id sheet.ID) {
	const mostCauses = 20
	if it.causes = append(it.causes, decodeItem(id, p.Value(Prefix+string(id))).causes...); len(it.causes) > mostCauses {
		it.causes = []string{"many"}
	}
	p.SetValue(Prefix+string(id), it.encode())
}

// keyOf is a line's ID, or else stands for that until its first words change.
func keyOf(s *sheet.Sheet, line sheet.Paragraph) sheet.ID {
	if id := line.ID(); id != "" {
		return id
	}
	return sheet.ID("-" + vocab.Fingerprint(s.Text(line.From, min(line.To, line.From+longestQuote))))
}

// Items gives those of a sheet.
func Items(s *sheet.Sheet) []Item { return append(listed(s), halfMoves(s)...) }

// listed gives those that edits have listed, or that rival logs show, in the order of their IDs.
func listed(s *sheet.Sheet) []Item {
	items := map[sheet.ID]Item{}
	for key, values := range s.AllRivalValues(logPrefix) {
		if len(values) < 2 {
			continue
		}
		if _, clash := merge(values); clash.Reason != "" {
			clash.ID = key[len(logPrefix):]
			clash.Paragraph = sheet.ID(clash.ID)
			items[clash.Paragraph] = clash
		}
	}
	for key, values := range s.AllRivalValues(Prefix) {
		id := sheet.ID(key[len(Prefix):])
		items[id] = decodeItem(id, values[0])
	}
	return slices.SortedFunc(maps.Values(items), func(a, b Item) int { return strings.Compare(a.ID, b.ID) })
}

// Confirm takes the item with an ID off the list.
func Confirm(p *sheet.Plan, item string) {
	id := strings.TrimPrefix(item, Prefix)
	p.SetValue(item, "")
	p.SetValue(tiePrefix+id, "")
	p.SetValue(logPrefix+id, logOf(p.Base(), sheet.ID(id)).encode())
}

// Forget is for a plan that takes back some edits, when nobody else has edited since the first. It confirms the items that only those caused.
func Forget(p *sheet.Plan, edits []string) {
	isTakenBack := map[string]bool{}
	for _, edit := range edits {
		isTakenBack[shortName(edit)] = true
	}
	for _, it := range listed(p.Base()) {
		if it.Reason != Unreverted && !slices.ContainsFunc(it.causes, func(name string) bool { return !isTakenBack[name] }) {
			Confirm(p, Prefix+it.ID)
		}
	}
}

// Restore follows the rest of a plan that restores an earlier sheet. The items become those of that sheet.
// The logs go on, since a conflict with a later move may still be open.
func Restore(p *sheet.Plan, then *sheet.Sheet) {
	for key, values := range p.Base().AllRivalValues(logPrefix) {
		l, _ := merge(values)
		p.SetValue(key, l.encode())
	}
	for key := range p.Base().AllRivalValues(Prefix) {
		p.SetValue(key, "")
	}
	for _, it := range listed(then) {
		p.SetValue(Prefix+it.ID, it.encode())
	}
	for _, line := range changedLines(p, p.Patches()).written {
		record(p, line.ID(), newEntry(moved, p.Edit()))
	}
}
