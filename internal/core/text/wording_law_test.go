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
	whole, cut := 0, 0
	for seed := range 100 * *seeds {
		r, m := randomRivalry(*firstSeed + seed)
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
	if t.Logf("%d are whole, and %d cut", whole, cut); cut > whole/3 {
		t.Error("too many are cut")
	}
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

func (m *model) story() (story string) {
	for _, p := range m.applied {
		story += fmt.Sprintf("\n%s by %s on %d %q: %v, settles %v", p.edit.ID, p.edit.Author.Name, p.edit.Base[0], m.text(p.edit.Base), p.Patch, p.edit.Settles != nil)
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

// faultOfWordings judges the sides of authors who have one rival, and wrote nothing on top of it.
func (m *model) faultOfWordings(c Conflict, want modelConflict) string {
	for _, own := range want.patches {
		if slices.ContainsFunc(m.applied, func(p *modelPatch) bool {
			return p != own && p.edit.Author == own.edit.Author && (anyIn(own.copies, p.edit.Base) || slices.Contains(want.patches, p))
		}) {
			continue
		}
		text := c.Wordings[slices.IndexFunc(c.Wordings, func(w Wording) bool { return w.Author == own.edit.Author.Name })].Text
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
			// Words of no side's, which are gone again, and which no rival replaced.
			wasTakenBack := !isBeside(x.ins[0]) && len(x.del) > 0 && !slices.ContainsFunc(over, func(p *modelPatch) bool {
				return p.edit == x.edit || anyIn(p.copies, x.edit.Base) || slices.Contains(p.deleted, x)
			})
			isKept := len(over) > 0 && !anyIn(x.del, own.edit.Base) && !slices.Contains(own.deleted, x)
			had := isKept && (x.edit == own.edit || anyIn(x.ins, own.edit.Base))
			switch has := strings.ContainsRune(text, x.char); {
			case has && !had && !(isKept && isBeside(x.ins[0])):
				return fmt.Sprintf("%s never had %c", own.edit.Author.Name, x.char)
			case had && !has && !c.Cut && !slices.ContainsFunc(x.del, isBeside) && !wasTakenBack:
				return fmt.Sprintf("%s lacks %c", own.edit.Author.Name, x.char)
			}
		}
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
