package receiving

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"sync"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A cluster is some changes that touch: those of theirs that are pending, and those that their wording now has. The old spans of both are in the agreed view.
type cluster struct {
	review.Range
	pending, wanted []collate.Hunk
	earlier         []*review.Suggestion
	made            []*reading.Change
	isShifted       bool // see joinAroundEnds
	isAsItWas       bool
	revised         map[collate.Hunk]*wordfile.Revision // see revisionIn
	goesOn          map[collate.Hunk]bool               // those that are one change with the deletion before them, from which an object of ours parts them
}

// suggestWords leaves a cluster alone if its pending changes already give their wording. Otherwise it closes those, and records what is wanted.
func (r *receiver) suggestWords() error {
	proposed := r.agreed.View(drafts.IsProposed)
	tracked := r.agreed.Changes(drafts.IsAgreed, drafts.IsProposed)
	pending := drafts.HunksOf(tracked)
	clusters := r.clusters(pending, r.follow(proposed, pending, drafts.HunksOf(pendingParts(pending, tracked, proposed.Atoms))))
	landmarks := sync.OnceValue(proposed.Landmarks)
	for _, c := range clusters {
		c.revised = map[collate.Hunk]*wordfile.Revision{}
		for _, h := range c.wanted {
			if by, isRevised := r.revisionIn(h, c, proposed); isRevised {
				c.revised[h] = by
			}
		}
		replacesEnd := func(h collate.Hunk) bool { return strings.Contains(h.Old.Of(r.agreed.Words), "\n") }
		keepsEnd := !slices.ContainsFunc(c.wanted, replacesEnd) && slices.ContainsFunc(c.pending, replacesEnd) // Their file may have given that other formatting.
		c.isAsItWas = !keepsEnd && len(c.revised) == 0 && r.hasSameResult(c, proposed) && r.hasSameCells(c, proposed) && !r.gainsBookmark(c, landmarks)
	}
	clusters = r.joinAroundEnds(clusters, proposed, landmarks)
	r.keepUntouched(clusters)
	for i, c := range clusters {
		if r.hasSameResult(c, proposed) {
			r.carried = append(r.carried, review.Range{From: c.From, To: r.offsetOf(c.pending[0].Old.From)})
		}
		if c.isAsItWas || len(c.wanted) == 0 || r.ctx.Err() != nil {
			continue
		}
		isRecut := c.isShifted || slices.ContainsFunc(c.pending, proposed.AddsRehoused)
		if len(c.revised) == 0 && r.hasSameResult(c, proposed) {
			isRecut = !r.cutAsPending(c, pendingParts(c.pending, tracked, proposed.Atoms))
		}
		near := slices.Clip(c.earlier)
		for _, other := range clusters[max(0, i-1):min(len(clusters), i+2)] {
			if other.To+1 == c.From || other.From-1 == c.To {
				near, isRecut = append(near, other.earlier...), isRecut || slices.ContainsFunc(other.pending, proposed.AddsRehoused)
			}
		}
		first := len(r.changes)
		r.record(c, near)
		for _, made := range r.changes[first:] {
			if s := made.Suggestion; isRecut && s.Step() == r.Step {
				s.Reason = strings.TrimSpace(s.Reason + "\n" + Recut)
			}
		}
	}
	for _, c := range clusters {
		for _, h := range c.wanted {
			r.replaced = append(r.replaced, r.rangeOf(h.Old))
		}
	}
	r.tieTheRest(clusters)
	return nil
}

// keepUntouched finds the pending changes that stay. One is recorded anew, with all its clusters, if any within its reach is.
func (r *receiver) keepUntouched(clusters []*cluster) {
	touching := func(words review.Range) []*cluster {
		rest := clusters[sort.Search(len(clusters), func(i int) bool { return clusters[i].To >= words.From }):]
		return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].From > words.To })]
	}
	holders, dependents := map[*review.Suggestion][]*cluster{}, map[*cluster][]*review.Suggestion{}
	for _, s := range r.earlier {
		if s.Outdated || s.Part() != nil || s.Guards[0].Effect != "" {
			continue
		}
		for _, g := range s.Guards {
			at, reach := g.From+g.Offset, g.Range
			if len(g.Patches) > 0 && s.On == "" {
				at += g.Patches[0].At
			}
			if s.Rank > 0 {
				reach = r.reviewed.Reach(s)
			}
			for _, c := range touching(review.Range{From: at, To: at}) {
				holders[s], c.earlier = append(holders[s], c), append(c.earlier, s)
			}
			for _, c := range touching(reach) {
				dependents[c] = append(dependents[c], s)
			}
			for _, place := range r.placesOfRemoved(g) {
				for _, c := range touching(place) {
					if !slices.Contains(holders[s], c) {
						holders[s], c.earlier, dependents[c] = append(holders[s], c), append(c.earlier, s), append(dependents[c], s)
					}
				}
			}
		}
		r.stays[s] = true
	}
	for _, c := range clusters {
		hasOtherBounds := func(s *review.Suggestion) bool { return r.reviewed.HasOtherBounds(s, c.Range) }
		if len(c.earlier) > 1 && (slices.ContainsFunc(c.earlier, hasOtherBounds) || r.isOutOfOrder(c)) {
			c.isAsItWas = false
		}
	}
	changed := slices.DeleteFunc(slices.Clone(clusters), func(c *cluster) bool { return c.isAsItWas })
	for ; len(changed) > 0; changed = changed[1:] {
		for _, s := range dependents[changed[0]] {
			for _, c := range holders[s] {
				if c.isAsItWas {
					c.isAsItWas, changed = false, append(changed, c)
				}
			}
			r.stays[s], holders[s] = false, nil
		}
	}
}

// placesOfRemoved is for the notes and pictures that a change removes. Our edits may have taken those away from its words.
func (r *receiver) placesOfRemoved(g review.Guard) (places []review.Range) {
	for _, id := range cmp.Or(g.Tracked, &vocab.Tracked{}).Removed {
		if place := r.doc.Sheet.Place(id); place.State.IsPlaced() && vocab.IsShown(vocab.KindOf(r.doc.Sheet, id)) {
			places = append(places, review.Range{From: place.At, To: place.At})
		}
	}
	return places
}

// follow moves their hunks to the agreed text. It records as outdated each whose words we have changed since, unless it is pending there all the same.
func (r *receiver) follow(proposed *drafts.View, pending, parts []collate.Hunk) (wanted []collate.Hunk) {
	undoesRewording, allPending := r.undoesRewording(), slices.Concat(pending, parts)
	for _, h := range r.pairMoves(r.wholeFigures(slices.DeleteFunc(r.wholeReferences(r.wholeNumbers(r.comparison)), r.isNobodys))) {
		from, to := collate.Follow(r.ours, h.Old.From), collate.Follow(r.ours, h.Old.To)
		meetsOurs := collate.Meets(r.ourReaches, h.Old)
		if start, isAbove := r.aboveOurRewording(h); isAbove {
			from, meetsOurs = start, false
		}
		if !meetsOurs && !undoesRewording(h) && !r.needsDeletedColumn(h) && !r.losesOurLooks(h, from) {
			wanted = append(wanted, collate.Hunk{Old: collate.Span{From: from, To: from + h.Old.Len()}, New: h.New, By: h.By})
			continue
		}
		if k := sort.Search(len(r.ours), func(k int) bool { return r.ours[k].Old.To >= h.Old.From }); k < len(r.ours) && r.ours[k].Old.From <= h.Old.To {
			from, to = min(from, r.ours[k].New.From), max(to, r.ours[k].New.To)
		}
		if len(wanted) > 0 {
			from = max(from, wanted[len(wanted)-1].Old.To)
		}
		isSame := func(p collate.Hunk) bool {
			pending, wanted := p.New.Of(proposed.Words), h.New.Of(r.wording.Words)
			isPart := p.Old.Len() > 0 && strings.Contains(pending, wanted) // A deletion reads as one with an insertion that it touches.
			return p.Old.Of(r.agreed.Words) == h.Old.Of(r.sent.Words) && (pending == wanted || isPart)
		}
		isAmong := func(all *[]collate.Hunk) bool {
			rest := (*all)[sort.Search(len(*all), func(i int) bool { return (*all)[i].Old.From >= from }):]
			i := slices.IndexFunc(rest[:sort.Search(len(rest), func(i int) bool { return rest[i].Old.To > to })], isSame)
			if i >= 0 {
				wanted, *all = append(wanted, collate.Hunk{Old: rest[i].Old, New: h.New, By: h.By}), rest[i+1:]
			}
			return i >= 0
		}
		if isAmong(&pending) || isAmong(&parts) {
			continue
		}
		if m := r.moves[h.New]; m != nil {
			m.isBroken = true
		}
		if !r.isAgreedAlready(h) {
			s := r.suggestOutdated(r.trackerOf(h), r.offsetOf(from), r.sent.WordsIn(h.Old), r.wording.WordsIn(h.New), r.objectsAdded(h.New))
			r.looks[s] = lookOf(r.wording, h.New)
		}
	}
	return r.withoutBrokenMoves(wanted, func(h collate.Hunk) bool {
		return slices.ContainsFunc(allPending, func(p collate.Hunk) bool {
			return p.Old == h.Old && p.New.Of(proposed.Words) == h.New.Of(r.wording.Words)
		})
	})
}

// aboveOurRewording is for a hunk that only adds whole paragraphs, above one whose first words we have changed since sending.
// The two touch, but do not compete. It gives where that paragraph starts in the agreed view.
func (r *receiver) aboveOurRewording(h collate.Hunk) (start int, isAbove bool) {
	at := h.Old.From
	k := sort.Search(len(r.ours), func(k int) bool { return r.ours[k].Old.To >= at })
	if h.Old.Len() > 0 || k == len(r.ours) || r.ours[k].Old.From != at || at == len(r.sent.Words) {
		return 0, false
	}
	ours := r.ours[k]
	addsWhole := (at == 0 || r.sent.Words[at-1] == '\n') && strings.HasSuffix(h.New.Of(r.wording.Words), "\n")
	onlyRewords := !strings.Contains(ours.Old.Of(r.sent.Words)+ours.New.Of(r.agreed.Words), "\n")
	isInTable := len(r.sent.CellAt(at))+len(r.wording.CellAt(h.New.From))+len(r.wording.CellAt(h.New.To-1)) > 0
	return ours.New.From, addsWhole && onlyRewords && !isInTable
}

// isAgreedAlready is true of a hunk of words that we have made too since sending, as by accepting it.
func (r *receiver) isAgreedAlready(h collate.Hunk) bool {
	k := sort.Search(len(r.ours), func(k int) bool { return r.ours[k].Old.From >= h.Old.From })
	if words := h.New.Of(r.wording.Words); k == len(r.ours) || r.ours[k].Old != h.Old || r.ours[k].New.Of(r.agreed.Words) != words || r.wording.WordsIn(h.New) != words {
		return false
	}
	return lookOf(r.agreed, r.ours[k].New) == lookOf(r.wording, h.New)
}

// wholeReferences widens the hunks that begin or end within a reference which went out renumbered, since the text has other words for that.
func (r *receiver) wholeReferences(hunks []collate.Hunk) (widened []collate.Hunk) {
	around := func(at int) (before, after int) {
		at = collate.Follow(r.ours, at)
		a := r.agreed.AtomAt(at)
		if a == nil || a.Field == "" || r.agreed.Starts[r.agreed.IndexAt(at)] == at {
			return 0, 0
		}
		if p := r.agreed.PieceOf(a); r.weave.AgreedOffset(p.At) < r.weave.AgreedOffset(p.At+1) {
			return 0, 0
		}
		before = at - r.agreed.Starts[r.agreed.IndexAt(at)]
		return before, len(a.Key) - before
	}
	for _, h := range hunks {
		before, _ := around(h.Old.From)
		_, after := around(h.Old.To)
		if wide := shifted(h, -before, after); !collate.Meets(r.ourReaches, wide.Old) {
			h = wide
		}
		widened = append(widened, h)
	}
	return collate.Join(widened, func(a, b collate.Hunk) bool { return a.Old.To > b.Old.From })
}

// offsetOf is the offset in the text behind the agreed view's bytes up to one.
func (r *receiver) offsetOf(at int) int {
	a := r.agreed.AtomAt(at - 1)
	if a == nil {
		return 0
	}
	p := r.agreed.PieceOf(a)
	switch {
	case p == nil:
		return min(r.weave.AgreedOffset(r.agreed.LineOf(a).End)+1, r.doc.Sheet.Len())
	case p.Text == "":
		return r.weave.AgreedOffset(p.At)
	}
	end := r.weave.AgreedOffset(p.At + utf8.RuneCountInString(r.agreed.Words[r.agreed.Starts[r.agreed.IndexAt(at-1)]:at]))
	if p.Deleted != nil && end == r.weave.AgreedOffset(p.At) { // The new number of a reference that they would delete is woven in before the old one.
		if i := slices.IndexFunc(r.weave.Fields, func(f read.Field) bool { return f.From == end && f.Value != "" }); i >= 0 {
			return r.weave.Fields[i].To
		}
	}
	return end
}

func (r *receiver) rangeOf(s collate.Span) review.Range {
	return review.Range{From: r.offsetOf(s.From), To: r.offsetOf(s.To)}
}

func (r *receiver) clusters(pending, wanted []collate.Hunk) (all []*cluster) {
	for len(pending)+len(wanted) > 0 {
		next := &wanted
		if len(wanted) == 0 || len(pending) > 0 && pending[0].Old.From <= wanted[0].Old.From {
			next = &pending
		}
		h := (*next)[0]
		words := r.rangeOf(h.Old)
		if len(all) == 0 || all[len(all)-1].To < words.From {
			all = append(all, &cluster{Range: words})
		}
		c := all[len(all)-1]
		if c.To, *next = max(c.To, words.To), (*next)[1:]; next == &pending {
			c.pending = append(c.pending, h)
		} else {
			c.wanted = append(c.wanted, h)
		}
	}
	return all
}

// within is the span of the agreed view that a cluster with pending changes has.
func (c *cluster) within() collate.Span {
	within := c.pending[0].Old
	for _, h := range slices.Concat(c.pending, c.wanted) {
		within = collate.Span{From: min(within.From, h.Old.From), To: max(within.To, h.Old.To)}
	}
	return within
}

func (r *receiver) hasSameCells(c *cluster, proposed *drafts.View) bool {
	return !slices.ContainsFunc(c.pending, proposed.AddsRehoused) && r.endsInCells(c.pending) >= r.endsInCells(c.wanted)
}

func (r *receiver) hasSameResult(c *cluster, proposed *drafts.View) bool {
	if len(c.pending) == 0 {
		return false
	}
	within := c.within()
	ourNote := func(p *wordfile.Piece) string { return r.proposedWords(p.Note) }
	theirNote := func(p *wordfile.Piece) string { return drafts.DraftOfPart(r.theirFile.NoteOf(p)).ProposedWords() }
	unseenAfter := func(v *drafts.View, hunks []collate.Hunk, note func(*wordfile.Piece) string) (unseen []string) {
		rest := within
		for _, h := range hunks {
			unseen = slices.Concat(unseen, unseenIn(r.agreed, collate.Span{From: rest.From, To: h.Old.From}, ourNote), unseenIn(v, h.New, note))
			rest.From = h.Old.To
		}
		return slices.Compact(append(unseen, unseenIn(r.agreed, rest, ourNote)...))
	}
	return collate.Apply(r.agreed.Words, proposed.Words, within, c.pending) == collate.Apply(r.agreed.Words, r.wording.Words, within, c.wanted) &&
		slices.Equal(unseenAfter(proposed, c.pending, ourNote), unseenAfter(r.wording, c.wanted, theirNote))
}

// endsInCells counts the written ones that some hunks delete. The same words may lie in other cells if one is kept, and not replaced.
func (r *receiver) endsInCells(hunks []collate.Hunk) (n int) {
	for _, h := range hunks {
		for a, s := range r.agreed.Within(h.Old) {
			n += markup.OneIf(a.Key == "\n" && s.To < len(r.agreed.Words) && len(r.agreed.CellAt(s.From)) > 0)
		}
	}
	return n
}

// unseenIn lists what a span has that its words do not show: the words of notes, and where links lead.
func unseenIn(v *drafts.View, s collate.Span, note func(*wordfile.Piece) string) (unseen []string) {
	for a := range v.Within(s) {
		if p := v.PieceOf(a); p != nil && vocab.IsNote(p.Kind) {
			unseen = append(unseen, note(p))
		} else if address := addressOf(a.Field); address != "" {
			unseen = append(unseen, address)
		}
	}
	return unseen
}

// record makes a suggestion of each hunk that is wanted. It is given the pending changes that those may be.
func (r *receiver) record(c *cluster, near []*review.Suggestion) {
	var changes []*reading.Change
	isNew := map[*reading.Change]bool{}
	for _, h := range c.wanted {
		made, lost := r.changeFor(h)
		for _, kind := range lost {
			r.hasLostObject = true
			r.suggestOutdated(r.trackerOf(h), made.From, "", "", CannotTake(reading.Spoken(kind)))
		}
		isRenumbering := made.Words == made.Tracked.Inserted.Text && h.Old.Of(r.agreed.Words) != h.New.Of(r.wording.Words) // They have only taken one back.
		if (isRenumbering || made.Words+made.Tracked.Inserted.Text == "") && len(made.Tracked.Inserted.Objects)+len(made.Tracked.Removed) == 0 && !made.Tracked.DropsLastEnd {
			continue
		}
		if last := len(changes) - 1; c.goesOn[h] && last >= 0 && changes[last].To == made.From {
			first := changes[last]
			made.From, made.Words, made.Suggestion = first.From, first.Words+made.Words, first.Suggestion
			made.Reason, made.Tracked.Removed = strings.TrimSpace(made.Reason+"\n"+first.Reason), append(first.Tracked.Removed, made.Tracked.Removed...)
			changes[last], r.looks[made.Suggestion] = made, lookOf(r.wording, h.New)
			continue
		}
		by, isRevised := c.revised[h]
		if isNew[made] = isRevised; !isRevised {
			by = cmp.Or(r.trackerOf(h), r.trackerWithin(h), r.trackerOfCode(h))
		}
		made.Suggestion, changes = r.newSuggestion(by, ""), append(changes, made)
		r.looks[made.Suggestion] = lookOf(r.wording, h.New)
	}
	c.made = changes
	r.order(c, changes)
	r.keepIdentities(slices.DeleteFunc(slices.Clone(changes), func(made *reading.Change) bool { return isNew[made] }), near)
	groups := reading.GroupsOf(changes)
	for _, made := range changes {
		s := made.Suggestion
		s.Reason, s.Guards, s.Base = made.Reason, []review.Guard{made.Guard()}, r.reviewed.Version()
		reading.Rank(s, groups[made], r.Step*ranksPerStep+len(r.groups))
		r.changes, r.groups = append(r.changes, made), append(r.groups, groups[made].Range)
	}
	if m := r.moves[c.wanted[0].New]; m != nil && len(c.wanted) == 1 && len(changes) == 1 && changes[0].Suggestion.Step() == r.Step {
		r.joinMove(m, changes[0])
	}
}

// trackerWithin is for a hunk that replaces one object, such as a text box. It is nil unless the changes that are tracked in that account for its new words.
func (r *receiver) trackerWithin(h collate.Hunk) *wordfile.Revision {
	objectOf := func(v *drafts.View, s collate.Span) *story.Story {
		if a := v.AtomAt(s.From); a != nil && a.Key == s.Of(v.Words) && v.PieceOf(a) != nil && v.PieceOf(a).Item != nil {
			return v.StoryOf(v.PieceOf(a).Item[markup.KeyXML])
		}
		return nil
	}
	old, new := objectOf(r.agreed, h.Old), objectOf(r.wording, h.New)
	if old == nil || new == nil || len(new.Changes) == 0 || old.Proposed() != new.Agreed() {
		return nil
	}
	return &wordfile.Revision{Author: new.Changes[0].Author, UnixMS: new.Changes[0].UnixMS}
}

// ranksPerStep keeps the ranks of one reply apart from those of any other file.
const ranksPerStep = 1 << 24

// objectsAdded tells a reviewer of what a span of their wording has besides its words.
func (r *receiver) objectsAdded(s collate.Span) string {
	var added []reading.Token
	for a := range r.wording.Within(s) {
		switch p := r.wording.PieceOf(a); {
		case p == nil:
		case p.IsUnseen:
			added = append(added, reading.Token{ItemType: vocab.Hidden})
		case vocab.IsNote(p.Kind):
			added = append(added, reading.Token{ItemType: p.Kind, Words: cmp.Or(reading.Excerpt(drafts.DraftOfPart(r.theirFile.NoteOf(p)).ProposedWords()), "(no words)")})
		case p.Text == "":
			added = append(added, reading.Token{ItemType: p.Kind, Words: cmp.Or(reading.Excerpt(r.wording.WordsOf(*p)), "(no words)")})
		}
	}
	return reading.ObjectsIn(added)
}
