package text

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Each character is a word that is written only once. The judge reads the model's characters, and knows nothing of scripts or quotes.
func TestWordingsAreExactOrCutAndNeverHaveAnothersWords(t *testing.T) {
	if whole, cut := judgeWordings(t, 100**seeds, randomRivalry); cut > whole/3 {
		t.Error("too many are cut")
	}
}

func TestWordingsOfPeopleTypingAreExactAndHardlyEverCut(t *testing.T) {
	if whole, cut := judgeWordings(t, 25**seeds, typing{}.play); cut > whole/1000 || whole == 0 {
		t.Error("too many are cut")
	}
}

func TestWordingsOfTypingAmidSettlementsOrUnderOneNameAreExactOrCut(t *testing.T) {
	for _, habits := range []typing{{settles: true}, {sharesName: true}} {
		if whole, cut := judgeWordings(t, 15**seeds, habits.play); cut > whole/3 {
			t.Errorf("with %+v too many are cut", habits)
		}
	}
}

func judgeWordings(t *testing.T, histories uint64, play func(seed uint64) (rivalry, *model)) (whole, cut int) {
	for seed := range histories {
		r, m := play(*firstSeed + seed)
		conflicts := r.conflicts()
		for i, want := range m.conflictsAt(m.version) {
			c := conflicts[i]
			if fault := m.faultOfOriginal(c, want) + m.faultOfWordings(c, want); fault != "" {
				t.Errorf("seed %d: %s in %+v%s", *firstSeed+seed, fault, c, m.story())
			}
			whole, cut = whole+bit(!c.Cut), cut+bit(c.Cut)
		}
		r.Settle(r.Version())
		if tidyAll(r.Doc); !reflect.DeepEqual(r.conflicts(), conflicts) {
			t.Errorf("seed %d: purging changed %+v to %+v%s", *firstSeed+seed, conflicts, r.conflicts(), m.story())
		}
	}
	t.Logf("%d are whole, and %d cut", whole, cut)
	return whole, cut
}

// randomRivalry has a few authors edit and settle, each on any earlier version.
func randomRivalry(seed uint64) (rivalry, *model) {
	random, next := rand.New(rand.NewPCG(seed, 0)), '一'
	fresh := func(n int) (words string) {
		for range n {
			words, next = words+string(next), next+1
		}
		return words
	}
	limits := defaultLimits
	if seed%10 == 9 {
		limits.scene.writers = 1 + random.IntN(2)
	}
	r, m := rivalry{newDoc(mesh.Vector{}, &limits)}, newModel(mesh.Vector{})
	m.limits = limits.scene
	for n := range uint64(3 + random.IntN(6)) {
		e := &Edit{Seen: m.version, Key: random.Uint64(), ID: fmt.Sprint(n + 1), Author: Author{Name: fmt.Sprint("a", random.IntN(4))}}
		if n == 0 {
			e.Author.Name, e.Patches = "first", []Patch{{Insert: fresh(8)}}
		} else {
			e.Base[0] = 1 + random.Uint64N(n)
			length := len(m.visible(e.Base))
			p := Patch{At: random.IntN(length + 1)}
			p.Delete = random.IntN(min(5, length-p.At) + 1)
			p.Insert = fresh(max(random.IntN(3), bit(p.Delete == 0)))
			e.Patches = []Patch{p}
			if listed := slices.Collect(r.Freeze().Conflicts(e.Base, 0)); len(listed) > 0 && random.IntN(2) == 0 {
				c := listed[0]
				e.Settles, e.Patches = &Settlement{c.ID, c.From, c.To}, []Patch{{c.From, c.To - c.From, p.Insert}}
			}
		}
		r.Apply(e)
		m.apply(e)
	}
	return r, m
}

// typist writes on their own last edit, and hears of the others' late.
type typist struct {
	name  string
	site  mesh.Site
	base  mesh.Vector
	after *item // the cursor
}

// typing has a few people type, backspace and retype, at sites that hear of each other late.
type typing struct{ settles, sharesName bool }

func (habits typing) play(seed uint64) (rivalry, *model) {
	random, next := rand.New(rand.NewPCG(seed, 1)), '一'
	r, m := rivalry{newDoc(mesh.Vector{}, &defaultLimits)}, newModel(mesh.Vector{})
	var held [mesh.Sites]mesh.Vector
	write := func(by *typist, p Patch, keys int, settles *Settlement) {
		for range keys {
			p.Insert, next = p.Insert+string(next), next+1
		}
		e := &Edit{Site: by.site, Base: by.base, Seen: held[by.site], Key: random.Uint64(), Patches: []Patch{p}, Settles: settles}
		e.ID, e.Author.Name = fmt.Sprint(m.version.Sum()+1), by.name
		by.after = append([]*item{nil}, m.visible(by.base)...)[p.At]
		r.Apply(e)
		if m.apply(e); keys > 0 {
			by.after = m.inserts[e.Key][keys-1]
		}
		held[by.site][by.site]++
		by.base = held[by.site]
	}
	write(&typist{name: "first"}, Patch{}, 6, nil)
	held = [...]mesh.Vector{m.version, m.version, m.version}
	typists := make([]typist, 2+random.IntN(3))
	for i := range typists {
		typists[i] = typist{fmt.Sprint("a", i), mesh.Site(i % mesh.Sites), m.version, m.items[random.IntN(len(m.items))]}
	}
	if habits.sharesName {
		typists[1].name = typists[0].name
	}
	for range 3 + random.IntN(14) {
		by := &typists[random.IntN(len(typists))]
		if random.IntN(3) == 0 {
			held[by.site] = held[by.site].Join(held[random.IntN(mesh.Sites)])
			by.base = held[by.site]
		}
		seen := m.visible(by.base)
		at := offsetOfRank(seen, 2*indexOr(by.after, -1)+1)
		listed := slices.Collect(r.Freeze().Conflicts(by.base, 0))
		switch choice := random.IntN(8); {
		case choice == 0 && habits.settles && len(listed) > 0:
			c := listed[0]
			write(by, Patch{At: c.From, Delete: c.To - c.From}, 1, &Settlement{c.ID, c.From, c.To})
		case choice < 2 && at > 0:
			write(by, Patch{At: at - 1, Delete: 1}, 0, nil)
		case choice < 5:
			at = random.IntN(len(seen) + 1)
			selected := random.IntN(min(4, len(seen)-at) + 1)
			write(by, Patch{At: at, Delete: selected}, max(random.IntN(3), bit(selected == 0)), nil)
		default:
			write(by, Patch{At: at}, 1, nil)
		}
		if random.IntN(4) == 0 {
			oldest := m.version
			for _, other := range typists {
				oldest = oldest.Meet(other.base)
			}
			r.Settle(oldest)
			tidyAll(r.Doc)
		}
	}
	return r, m
}

func (m *model) story() (story string) {
	for _, p := range m.applied {
		story += fmt.Sprintf("\n%s by %s at %d on %d %q: %v, settles %v", p.edit.ID, p.edit.Author.Name, p.edit.Site, p.edit.Base, m.text(p.edit.Base), p.Patch, p.edit.Settles != nil)
	}
	return story
}

func (m *model) faultOfOriginal(c Conflict, want modelConflict) string {
	for _, x := range m.items {
		isDeleted := slices.ContainsFunc(want.patches, func(p *modelPatch) bool { return slices.Contains(p.deleted, x) })
		if n := strings.Count(c.Original, string(x.char)); (n > 0) != isDeleted {
			return fmt.Sprintf("the original has %c %d times", x.char, n)
		}
	}
	isReopened := len(m.withClosed(want.patches)) > len(want.patches)
	if !c.Cut && !isReopened && !strings.Contains(c.Original, c.Before) {
		return "the original lacks the old range"
	}
	for piece := range strings.SplitSeq(c.Original, ellipsis) {
		if strings.Count(c.Original, piece) > 1 {
			return fmt.Sprintf("the original has the piece %q twice", piece)
		}
	}
	return ""
}

// faultOfWordings judges each side whose edits are beyond doubt.
func (m *model) faultOfWordings(c Conflict, want modelConflict) string {
	for _, first := range want.patches {
		side := m.sideFrom(first, want)
		if side == nil || c.Crowded && len(side) > 1 {
			continue
		}
		var faults []string
		for _, w := range c.Wordings {
			if w.Author == first.edit.Author.Name {
				faults = append(faults, m.faultOfWording(w, c.Cut, side, want))
			}
		}
		if !slices.Contains(faults, "") {
			return fmt.Sprintf("%s, so no wording is that of edit %s", strings.Join(faults, ", or "), first.edit.ID)
		}
	}
	return ""
}

// sideFrom gives a rival and all that its author wrote on top of it. It is nil unless each is based on the one before, and none on another rival of theirs.
func (m *model) sideFrom(first *modelPatch, c modelConflict) (side []*modelPatch) {
	for _, p := range m.applied {
		if p != first && (p.edit.Author != first.edit.Author || !anyIn(first.copies, p.edit.Base)) {
			continue
		}
		isOfAnotherSide := func(q *modelPatch) bool {
			return q.edit.Author == p.edit.Author && anyIn(q.copies, p.edit.Base) && !slices.Contains(side, q)
		}
		if p != first && !anyIn(side[len(side)-1].copies, p.edit.Base) || slices.ContainsFunc(c.patches, isOfAnotherSide) {
			return nil
		}
		side = append(side, p)
	}
	return side
}

func (m *model) faultOfWording(w Wording, isCut bool, side []*modelPatch, want modelConflict) string {
	base, inOrder := side[0].edit.Base, ""
	for _, x := range m.items {
		hasX := func(p *modelPatch) bool {
			from, to := m.ends(p)
			return from < 2*x.index && 2*x.index < to
		}
		var over []*modelPatch // the rivals here, open or closed
		if slices.ContainsFunc(want.patches, hasX) {
			over = slices.DeleteFunc(m.withClosed(want.patches), func(p *modelPatch) bool { return !hasX(p) })
		}
		// An edit is beside the conflict, and shows in every wording, if all those had seen it.
		isBeside := func(s stamp) bool {
			return !slices.ContainsFunc(over, func(p *modelPatch) bool { return !anyIn([]stamp{s}, p.edit.Base) })
		}
		wasGoneForAll := !slices.ContainsFunc(over, func(p *modelPatch) bool { return !anyIn(x.del, p.edit.Base) })
		// Words of no side's, which are gone again, and which no rival replaced.
		wasTakenBack := !isBeside(x.ins[0]) && len(x.del) > 0 && !slices.ContainsFunc(over, func(p *modelPatch) bool {
			return p.edit == x.edit || anyIn(p.copies, x.edit.Base) || slices.Contains(p.deleted, x)
		})
		// Among words that only its author's other side has, an edit that had not seen that side is a bystander.
		side := slices.DeleteFunc(slices.Clone(side), func(p *modelPatch) bool {
			return !isBeside(p.copies[0]) && !slices.ContainsFunc(over, func(q *modelPatch) bool { return q == p || anyIn(q.copies, p.edit.Base) })
		})
		isKept := len(over) > 0 && !anyIn(x.del, base) && !slices.ContainsFunc(side, func(p *modelPatch) bool { return slices.Contains(p.deleted, x) })
		had := isKept && (anyIn(x.ins, base) || slices.ContainsFunc(side, func(p *modelPatch) bool { return p.edit == x.edit }))
		switch has := strings.ContainsRune(w.Text, x.char); {
		case has && !had && !(isKept && isBeside(x.ins[0])):
			return fmt.Sprintf("%s never had %c", w.Author, x.char)
		case had && !has && !isCut && !wasGoneForAll && !wasTakenBack:
			return fmt.Sprintf("%s lacks %c", w.Author, x.char)
		case has:
			inOrder += string(x.char)
		}
	}
	if inOrder != w.Text {
		return w.Author + " has words twice, or out of order"
	}
	return ""
}

// withClosed adds the patches that settlements among some have closed, and so on.
func (m *model) withClosed(open []*modelPatch) []*modelPatch {
	all := slices.Clone(open)
	for i := 0; i < len(all); i++ {
		for _, p := range m.applied {
			if slices.Contains(p.settlers, all[i].copies[0]) {
				all = append(all, p)
			}
		}
	}
	return all
}
