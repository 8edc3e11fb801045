package docx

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
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// Lists that share a counter go on with each other's numbers. So a translator learns which counters are which, as well as which lists.
// The law is that their paragraphs have their labels, if each is put in the list that listFor gives it.

// theirListPrefix begins the ID of a list that a reply has brought. An export defines it, as it does one that is built in.
const theirListPrefix = "theirs:"

// pairLists takes each of their lists, and each of their counters, for the one of ours that has most of its paragraphs, as far as the law allows.
func (t *translator) pairLists(uses map[[2]sheet.Props]int) {
	t.addPendingUses(uses)
	votes, isTaken := map[[2]string]int{}, map[string]bool{}
	for props, count := range uses {
		if theirs, ours := t.from.shapeOf(props[0]), t.into.shapeOf(props[1]); ours.list != "none" && theirs.list != "none" {
			votes[[2]string{theirs.list, ours.list}] += count
		}
	}
	t.lists, t.counters = map[string]string{"none": "none"}, map[string]string{}
	for _, pair := range slices.SortedFunc(maps.Keys(votes), func(a, b [2]string) int { return cmp.Or(votes[b]-votes[a], slices.Compare(a[:], b[:])) }) {
		if t.lists[pair[0]] != "" {
			continue
		}
		t.lists[pair[0]] = pair[1]
		if theirs, ours := t.from.doc.Catalog.List(pair[0]).Counter, t.into.doc.Catalog.List(pair[1]).Counter; t.counters[theirs] == "" && !isTaken[ours] {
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
func (t *translator) addPendingUses(uses map[[2]sheet.Props]int) {
	isUsed := map[string]bool{"none": true}
	for props := range uses {
		isUsed[t.into.shapeOf(props[1]).list] = true
	}
	isWanted := func(l line) bool { return l.mark.inserted != nil && !isUsed[t.into.shapeOf(l.props).list] }
	if !slices.ContainsFunc(t.into.lines, isWanted) {
		return
	}
	theirs, ours := t.from.view(isProposed), t.into.view(isProposed)
	for m := range matches(theirs, ours, collate.Compare(theirs.Text, ours.Text)) {
		if l := ours.lineOf(m.new); m.new.key != "\n" && isWanted(*l) && theirs.paragraphAround(m.Old.From).Of(theirs.Words) == ours.paragraphAround(m.New.From).Of(ours.Words) {
			uses[[2]sheet.Props{theirs.lineOf(m.old).props, l.props}]++
		}
	}
}

// unpairMiscounted counts their paragraphs in both sets of lists, and gives up each pair that makes a label differ. It reports whether any did.
func (t *translator) unpairMiscounted() (found bool) {
	isTelling := func(r rune) bool { return unicode.IsDigit(r) || unicode.IsLetter(r) || story.IsTick(string(r)) }
	var theirCounts, ourCounts numbering.Counters
	counted, isSpoiled := map[string]*numbering.List{}, map[string]bool{}
	for _, l := range t.from.lines {
		s := t.from.shapeOf(l.props)
		if s.list == "none" || !isProposed(l.mark) {
			continue
		}
		list := t.from.doc.Catalog.List(s.list)
		if counted[s.list] == nil && t.lists[s.list] != "" {
			counted[s.list] = t.into.doc.Catalog.List(t.lists[s.list])
		} else if counted[s.list] == nil {
			counted[s.list] = t.newList(s.list)
		}
		level, _ := strconv.Atoi(s.level)
		theirs, ours := theirCounts.Next(list, level).String(), ourCounts.Next(counted[s.list], level).String()
		if counter := counted[s.list].Counter; ours != theirs && strings.ContainsFunc(ours+theirs, isTelling) && !isSpoiled[counter] {
			isSpoiled[counter], found = true, t.unpair(s.list, counter) || found
		}
	}
	return found
}

// unpair is for one of their lists that a counter of ours miscounts. The lists that do not belong with that counter go first, then this one, and then the counter.
func (t *translator) unpair(list, counter string) (found bool) {
	before := len(t.lists) + len(t.counters)
	maps.DeleteFunc(t.lists, func(theirs, ours string) bool {
		return ours != "none" && t.into.doc.Catalog.List(ours).Counter == counter && t.counters[t.from.doc.Catalog.List(theirs).Counter] != counter
	})
	if len(t.lists)+len(t.counters) == before {
		delete(t.lists, list)
	}
	if len(t.lists)+len(t.counters) == before {
		delete(t.counters, t.from.doc.Catalog.List(list).Counter)
	}
	return len(t.lists)+len(t.counters) < before
}

// newList is what the document would have for one of theirs. A counter that it lacks is named after their whole numbering, so that no other reply's has that name.
func (t *translator) newList(theirs string) *numbering.List {
	list := *t.from.doc.Catalog.List(theirs)
	list.Counter = cmp.Or(t.counters[list.Counter], theirListPrefix+vocab.Fingerprint(list.Counter+t.from.file.Checksum(t.from.file.part("numbering"))))
	return &list
}

func (t *translator) recordOfList(theirs string) string {
	record, _ := json.Marshal(t.newList(theirs)) // Our own plain type.
	return string(record)
}

// listFor names one of their lists. If the document lacks it, defineList gives it that.
func (t *translator) listFor(theirs string) string {
	if t.lists[theirs] == "" {
		t.lists[theirs] = theirListPrefix + vocab.Fingerprint(theirs+t.recordOfList(theirs))
	}
	return t.lists[theirs]
}

func (t *translator) defineList(theirs string) string {
	id := t.listFor(theirs)
	if strings.HasPrefix(id, theirListPrefix) && t.plan.Value(catalog.ListPrefix+id) == "" {
		t.plan.SetValue(catalog.ListPrefix+id, t.recordOfList(theirs))
	}
	return id
}
