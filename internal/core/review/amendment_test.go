package review

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A sent amendment has what its site had heard of by then, as indexes of the others.
type sent struct {
	Amendment
	pin          text.Pin
	seen         []int
	saysInternal bool
}

// amendedBy is a site that has one comment, and has heard of some amendments in some order.
func amendedBy(first Remark, all []sent, heard []int) Text {
	s := newPaper("Pay now.")
	s.edit(text.Edit{Pins: (&Comment{Remark: first}).Pins()})
	for _, i := range heard {
		s.edit(text.Edit{Pins: []text.Pin{all[i].pin}})
	}
	return s.newest()
}

// raceAtRandom has each amendment sent at a site that has heard of some of the others, and of all that those had heard of.
func raceAtRandom(r *rand.Rand, first Remark) (all []sent) {
	for i := range 1 + r.IntN(6) {
		next := sent{Amendment: Amendment{Key: fmt.Sprint(r.Uint64()), Delete: r.IntN(20) == 0}}
		next.Text = []string{"", fmt.Sprint("words ", i)}[r.IntN(2)]
		next.External = []*bool{nil, new(true), new(false)}[r.IntN(3)]
		for earlier := range all {
			if r.IntN(2) == 0 {
				next.seen = append(append(next.seen, all[earlier].seen...), earlier)
			}
		}
		found, _ := amendedBy(first, all, next.seen).Amendable(first.ID)
		next.pin, next.saysInternal = found.Pin(next.Amendment), next.External == nil && !found.External || next.External != nil && !*next.External
		all = append(all, next)
	}
	return all
}

func TestAmendmentsGiveOneRemarkInAnyOrderAndInternalWins(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		first := Remark{ID: "c", Text: "first", External: r.IntN(2) == 0}
		all := raceAtRandom(r, first)
		listed := amendedBy(first, all, r.Perm(len(all))).Comments(Whole())
		twice := amendedBy(first, all, append(r.Perm(len(all)), r.Perm(len(all))...)).Comments(Whole())
		if slices.ContainsFunc(all, func(a sent) bool { return a.Delete }) {
			if len(listed)+len(twice) > 0 {
				t.Fatalf("seed %d: a deleted comment is listed", seed)
			}
			continue
		}
		got := listed[0].Remark
		if !reflect.DeepEqual(got, twice[0].Remark) || got.Revision != len(all) || listed[0].Resolved {
			t.Fatalf("seed %d: one site has %+v, and another %+v", seed, listed[0], twice[0])
		}
		knewOfAllInternal := func(seen []int) bool {
			for i, a := range all {
				if a.saysInternal && !slices.Contains(seen, i) {
					return false
				}
			}
			return true
		}
		external, isLatest := first.External && knewOfAllInternal(nil), got.Text != first.Text
		for _, a := range all {
			external = external || a.External != nil && *a.External && knewOfAllInternal(a.seen)
			isLatest = isLatest && !(a.Text != "" && slices.ContainsFunc(a.seen, func(i int) bool { return all[i].Text == got.Text }))
		}
		if isReworded := slices.ContainsFunc(all, func(a sent) bool { return a.Text != "" }); got.External != external || isLatest != isReworded {
			t.Fatalf("seed %d: %+v, after %+v", seed, got, all)
		}
	}
}

// Release 0.3 let an agent share its remark, as it wrote it or later.
func TestAnAgentsRemarkIsInternalWhateverWasStored(t *testing.T) {
	for seed := range uint64(200) {
		first := Remark{ID: "bot:1", Author: text.Author{Name: "bot", Agent: true}, Text: "first", External: seed%2 == 0}
		all := raceAtRandom(rand.New(rand.NewPCG(seed, 0)), first)
		for count := range len(all) + 1 {
			heard := []int{0, 1, 2, 3, 4, 5}[:count]
			if outgoing := OutgoingComments(amendedBy(first, all, heard).Comments(Whole())); len(outgoing) > 0 {
				t.Fatalf("seed %d: after %d amendments %q goes out", seed, count, outgoing[0].Text)
			}
		}
	}
}

func TestARemarkOfAnEarlierFormatIsExternalOnlyIfItCameFromAFile(t *testing.T) {
	for _, extra := range []string{"", "b0"} {
		for follows := range 2 {
			var w wire.Writer
			writeShort(&w, "c")
			w.Text("c")
			w.Text("Ann")
			w.Bool(false)
			w.Int(1)
			for _, s := range []string{"Why?", extra, "quote"} {
				w.Text(s)
			}
			if w.EmptyExtension(); follows > 0 {
				w.Count(follows)
			}
			if m, _, _ := decodeRemark(string(w)); m.External != (extra != "") || m.Follows != follows {
				t.Errorf("with the extra %q, it is %+v", extra, m)
			}
		}
	}
}
