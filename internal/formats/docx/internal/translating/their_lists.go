package translating

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// Lists that share a counter go on with each other's numbers. So a translator learns which counters are which, as well as which lists.
// The law is that their paragraphs have their labels, if each is put in the list that listFor gives it.

// pairLists takes each of their lists, and each of their counters, for the one of ours that has most of its paragraphs, as far as the law allows.
func (t *Translator) pairLists(uses map[[2]sheet.Props]int) {
	t.addPendingUses(uses)
	votes, isTaken := map[[2]string]int{}, map[string]bool{}
	for props, count := range uses {
		if theirs, ours := t.from.ShapeOf(props[0]), t.into.ShapeOf(props[1]); ours.List != "none" && theirs.List != "none" {
			votes[[2]string{theirs.List, ours.List}] += count
		}
	}
	t.lists, t.counters = map[string]string{"none": "none"}, map[string]string{}
	for _, pair := range slices.SortedFunc(maps.Keys(votes), func(a, b [2]string) int { return cmp.Or(votes[b]-votes[a], slices.Compare(a[:], b[:])) }) {
		if t.lists[pair[0]] != "" {
			continue
		}
		t.lists[pair[0]] = pair[1]
		if theirs, ours := t.from.Doc.Catalog.List(pair[0]).Counter, t.into.Doc.Catalog.List(pair[1]).Counter; t.counters[theirs] == "" && !isTaken[ours] {
			t.counters[theirs], isTaken[ours] = ours, true
		}
	}
	const mostPasses = 8 // Then none is paired, which always keeps the law.
	for pass := 1; t.unpairMiscounted(); pass++ {
		if pass == mostPasses {
			t.lists, t.counters = map[string]string{"none": "none"}, map[string]string{}
		}
	}
}

// addPendingUses is for a list that only their undecided paragraphs have, and so none that the agreed text has in common with theirs.
func (t *Translator) addPendingUses(uses map[[2]sheet.Props]int) {
	isUsed := map[string]bool{"none": true}
	for props := range uses {
		isUsed[t.into.ShapeOf(props[1]).List] = true
	}
	isWanted := func(l wordfile.Line) bool { return l.Mark.Inserted != nil && !isUsed[t.into.ShapeOf(l.Props).List] }
	if !slices.ContainsFunc(t.into.Lines, isWanted) {
		return
	}
	theirs, ours := t.from.View(drafts.IsProposed), t.into.View(drafts.IsProposed)
	for m := range drafts.Matches(theirs, ours, collate.Compare(theirs.Text, ours.Text)) {
		if l := ours.LineOf(m.NewAtom); m.NewAtom.Key != "\n" && isWanted(*l) && theirs.ParagraphAround(m.Old.From).Of(theirs.Words) == ours.ParagraphAround(m.New.From).Of(ours.Words) {
			uses[[2]sheet.Props{theirs.LineOf(m.OldAtom).Props, l.Props}]++
		}
	}
}

// unpairMiscounted counts their paragraphs in both sets of lists, and gives up each pair that makes a label differ. It reports whether any did.
func (t *Translator) unpairMiscounted() (found bool) {
	isTelling := func(r rune) bool { return unicode.IsDigit(r) || unicode.IsLetter(r) || story.IsTick(string(r)) }
	var theirCounts, ourCounts numbering.Counters
	counted, isSpoiled := map[string]*numbering.List{}, map[string]bool{}
	for _, l := range t.from.Lines {
		s := t.from.ShapeOf(l.Props)
		if s.List == "none" || !drafts.IsProposed(l.Mark) {
			continue
		}
		list := t.from.Doc.Catalog.List(s.List)
		if counted[s.List] == nil && t.lists[s.List] != "" {
			counted[s.List] = t.into.Doc.Catalog.List(t.lists[s.List])
		} else if counted[s.List] == nil {
			counted[s.List] = t.newList(s.List)
		}
		level, _ := strconv.Atoi(s.Level)
		theirs, ours := theirCounts.Next(list, level).String(), ourCounts.Next(counted[s.List], level).String()
		if counter := counted[s.List].Counter; ours != theirs && strings.ContainsFunc(ours+theirs, isTelling) && !isSpoiled[counter] {
			isSpoiled[counter], found = true, t.unpair(s.List, counter) || found
		}
	}
	return found
}

// unpair is for one of their lists that a counter of ours miscounts. The lists that do not belong with that counter go first, then this one, and then the counter.
func (t *Translator) unpair(list, counter string) (found bool) {
	before := len(t.lists) + len(t.counters)
	maps.DeleteFunc(t.lists, func(theirs, ours string) bool {
		return ours != "none" && t.into.Doc.Catalog.List(ours).Counter == counter && t.counters[t.from.Doc.Catalog.List(theirs).Counter] != counter
	})
	if len(t.lists)+len(t.counters) == before {
		delete(t.lists, list)
	}
	if len(t.lists)+len(t.counters) == before {
		delete(t.counters, t.from.Doc.Catalog.List(list).Counter)
	}
	return len(t.lists)+len(t.counters) < before
}

// newList is what the document would have for one of theirs. A counter that it lacks is named after their whole numbering, so that no other reply's has that name.
func (t *Translator) newList(theirs string) *numbering.List {
	list := *t.from.Doc.Catalog.List(theirs)
	list.Counter = cmp.Or(t.counters[list.Counter], writing.TheirListPrefix+vocab.Fingerprint(list.Counter+t.from.File.Checksum(t.from.File.Part("numbering"))))
	return &list
}

func (t *Translator) recordOfList(theirs string) string {
	record, _ := json.Marshal(t.newList(theirs)) // Our own plain type.
	return string(record)
}

// listFor names one of their lists. If the document lacks it, defineList gives it that.
func (t *Translator) listFor(theirs string) string {
	if t.lists[theirs] == "" {
		t.lists[theirs] = writing.TheirListPrefix + vocab.Fingerprint(theirs+t.recordOfList(theirs))
	}
	return t.lists[theirs]
}

func (t *Translator) defineList(theirs string) string {
	id := t.listFor(theirs)
	if strings.HasPrefix(id, writing.TheirListPrefix) && t.plan.Value(catalog.ListPrefix+id) == "" {
		t.plan.SetValue(catalog.ListPrefix+id, t.recordOfList(theirs))
	}
	return id
}
