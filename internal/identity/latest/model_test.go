package latest

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// The model has three sites that take requests, and copies of earlier ones, and pass records on in any order.
// Each request sets a limit, of which the lowest that stands applies.

type record struct {
	Value[int]
	replaces []uint64
}

// A flaw takes one rule out, to show that the model needs it.
type flaw string

const (
	noDepth      flaw = "a change replaces a tag at any depth"
	noTags       flaw = "each copy has a tag of its own"
	voidReplaces flaw = "a void change replaces"
	deepestWins  flaw = "a change replaces all that are less deep"
)

type site struct {
	has      map[uint64]record
	values   Values[int]
	replaced Replaced
}

func (s *site) take(r record, f flaw) {
	if _, known := s.has[r.ID]; known {
		return
	}
	s.has[r.ID] = r
	if f == voidReplaces {
		r.Void = false
	}
	s.values = s.values.With(r.Value, r.replaces, s.replaced)
	switch _, depth := s.values.Changes().Next(); f {
	case noDepth:
		s.values = slices.DeleteFunc(s.values, func(v Value[int]) bool { return s.replaced[v.Tag] > 0 })
	case deepestWins:
		s.values = slices.DeleteFunc(s.values, func(v Value[int]) bool { return v.Depth+1 < depth })
	}
}

func (s *site) knows(tag uint64) bool {
	return s.replaced[tag] > 0 || slices.ContainsFunc(s.values, func(v Value[int]) bool { return v.Tag == tag && !v.Void })
}

func walk(seed uint64, f flaw) error {
	random := rand.New(rand.NewPCG(seed, 0))
	var sites [3]*site
	for i := range sites {
		sites[i] = &site{has: map[uint64]record{}, replaced: Replaced{}}
	}
	var records []record
	overruled := map[int]uint32{} // the requests that a later change was made in view of, with its depth
	for range 24 {
		s, request := sites[random.IntN(len(sites))], 1+random.IntN(4)
		tag := uint64(request)
		if f == noTags {
			tag = random.Uint64()
		}
		if len(records) > 0 && random.IntN(2) == 0 {
			s.take(records[random.IntN(len(records))], f)
		} else if !s.knows(tag) {
			replaces, depth := s.values.Changes().Next()
			r := record{Value[int]{Change{random.Uint64(), tag, depth, random.IntN(8) == 0, false}, request}, replaces}
			for _, seen := range s.values {
				if !r.Void {
					overruled[seen.Is] = max(overruled[seen.Is], depth)
				}
			}
			records = append(records, r)
			s.take(r, f)
		}
		if len(s.has) > 0 && len(s.values) == 0 {
			return errors.New("a setting that has been set has no value")
		}
	}
	for _, s := range sites {
		for _, i := range random.Perm(len(records)) {
			s.take(records[i], f)
		}
		if !slices.Equal(s.values, sites[0].values) || !maps.Equal(s.replaced, sites[0].replaced) {
			return errors.New("sites with the same records differ")
		}
	}
	for _, r := range records {
		stands := slices.ContainsFunc(sites[0].values, func(v Value[int]) bool { return v.ID == r.ID })
		switch depth, wasSeen := overruled[r.Is]; {
		case !stands && !wasSeen:
			return fmt.Errorf("request %d no longer binds, though no change was made in view of it", r.Is)
		case stands && r.Depth < depth:
			return fmt.Errorf("a late copy of request %d binds again", r.Is)
		}
	}
	if len(sites[0].values) == 0 {
		return errors.New("no value is left")
	}
	s := sites[0]
	replaces, depth := s.values.Changes().Next()
	if s.take(record{Value[int]{Change{1, 99, depth, false, false}, 99}, replaces}, f); len(s.values) != 1 {
		return errors.New("the next change does not end the race")
	}
	return nil
}

func TestARacingChangeBindsUntilOneIsMadeInViewOfIt(t *testing.T) {
	for seed := range uint64(20_000) {
		if err := walk(seed, ""); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestTheModelNeedsEachRule(t *testing.T) {
	for _, f := range []flaw{noDepth, noTags, voidReplaces, deepestWins} {
		var err error
		for seed := uint64(0); seed < 20_000 && err == nil; seed++ {
			err = walk(seed, f)
		}
		if t.Logf("%s: %v", f, err); err == nil {
			t.Errorf("nothing goes wrong if %s", f)
		}
	}
}
