package text

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// modelValues keeps every copy's values for ever, and works out at each read which writes hold for a character.
type modelValues struct {
	looks     map[*item][]modelWrite // from each copy of its insert
	paints    []modelPaint
	registers map[string][]modelWrite
}

type modelWrite struct {
	stamp
	base mesh.Vector
	Head
}

func (w modelWrite) isIn(v mesh.Vector) bool { return w.n <= v[w.site] }

type modelPaint struct {
	modelWrite
	Paint
	chars []*item // of its base
}

func (m *model) applyValues(e *Edit, me stamp, base []*item) {
	v := cmp.Or(e.Values, &Values{})
	var looks []Look
	for _, r := range v.Looks {
		looks = append(looks, slices.Repeat([]Look{r.Look}, r.Length)...)
	}
	looks = append(looks, make([]Look, len(m.inserts[e.Key]))...)
	for i, x := range m.inserts[e.Key] {
		m.looks[x] = append(m.looks[x], modelWrite{me, e.Base, Head{Value: string(looks[i])}})
	}
	for _, p := range v.Paints {
		if p.From < p.To {
			m.paints = append(m.paints, modelPaint{modelWrite{me, e.Base, Head{p.Value, v.Strength}}, p, base[p.From:p.To]})
		}
	}
	for _, w := range v.Writes {
		m.registers[w.Key] = append(m.registers[w.Key], modelWrite{me, e.Base, Head{w.Value, v.Strength}})
	}
}

func (p *modelPaint) surrounds(x *item) bool {
	return p.Reaches && p.chars[0].index < x.index && x.index < p.chars[len(p.chars)-1].index
}

// holds is for a living character.
func (m *model) holds(p *modelPaint, x *item) bool {
	if !p.surrounds(x) {
		return slices.Contains(p.chars, x)
	}
	knewOfIt := slices.ContainsFunc(m.paints, func(q modelPaint) bool {
		return q.key == p.key && q.Key == p.Key && q.surrounds(x) && q.isIn(x.edit.Base)
	})
	return x.edit.Key != p.key && !knewOfIt
}

// modelHeads includes the empty ones.
func modelHeads(writes []modelWrite, v mesh.Vector) (heads []Head) {
	writes = slices.DeleteFunc(slices.Clone(writes), func(w modelWrite) bool { return !w.isIn(v) })
	replaced := map[uint64]bool{}
	for _, w := range writes {
		for _, later := range writes {
			replaced[w.key] = replaced[w.key] || w.isIn(later.base)
		}
	}
	slices.SortFunc(writes, func(a, b modelWrite) int {
		return cmp.Or(cmp.Compare(b.Strength, a.Strength), cmp.Compare(b.base.Sum(), a.base.Sum()), cmp.Compare(b.key, a.key), cmp.Compare(b.Value, a.Value))
	})
	for _, w := range writes {
		if !replaced[w.key] {
			heads, replaced[w.key] = append(heads, w.Head), true
		}
	}
	return heads
}

func (m *model) lookAt(v mesh.Vector, x *item) Look {
	look := Look(modelHeads(m.looks[x], v)[0].Value)
	writes := map[string][]modelWrite{}
	for i := range m.paints {
		if p := &m.paints[i]; p.isIn(v) && m.holds(p, x) {
			writes[p.Key] = append(writes[p.Key], p.modelWrite)
		}
	}
	for key := range writes {
		look = look.With(key, modelHeads(writes[key], v)[0].Value)
	}
	return look
}

func (m *model) runsAt(v mesh.Vector, from, to int) (runs []Run) {
	for i, x := range m.visible(v) {
		if i < from || i >= to {
			continue
		}
		if look, last := m.lookAt(v, x), len(runs)-1; last >= 0 && runs[last].Look == look {
			runs[last].Length++
		} else {
			runs = append(runs, Run{1, look})
		}
	}
	return runs
}

type listedRegister struct {
	key   string
	heads []Head
}

func (m *model) registersAt(v mesh.Vector, prefix string) (listed []listedRegister) {
	for _, key := range slices.Sorted(maps.Keys(m.registers)) {
		heads := modelHeads(m.registers[key], v)
		if strings.HasPrefix(key, prefix) && slices.ContainsFunc(heads, func(h Head) bool { return h.Value != "" }) {
			listed = append(listed, listedRegister{key, heads})
		}
	}
	return listed
}

// valueReader is a Doc or a Frozen.
type valueReader interface {
	Runs(at mesh.Vector, from, to int) iter.Seq[Run]
	Heads(at mesh.Vector, key string) []Head
	Registers(at mesh.Vector, prefix string) iter.Seq2[string, []Head]
	MayHaveValues() bool
}

func listRegisters(r valueReader, v mesh.Vector, prefix string) (listed []listedRegister) {
	for key, heads := range r.Registers(v, prefix) {
		listed = append(listed, listedRegister{key, heads})
	}
	return listed
}

var registerKeys = []string{"", "p/1", "p/1/a", "p/2", "q"}

// valuesCheck returns a check of a range's looks and of the registers, which goes on holding as the model changes.
func (m *model) valuesCheck(v mesh.Vector, from, to int) func(valueReader) error {
	prefix := []string{"", "", "p/", "p/1"}[v.Sum()%4]
	runs, all, listed := m.runsAt(v, from, to), m.registersAt(v, ""), m.registersAt(v, prefix)
	return func(r valueReader) error {
		if got := slices.Collect(r.Runs(v, from, to)); !slices.Equal(got, runs) {
			return fmt.Errorf("%T.Runs(%v, %d, %d) =\n%#v, want\n%#v", r, v, from, to, got, runs)
		}
		if got := listRegisters(r, v, prefix); !reflect.DeepEqual(got, listed) {
			return fmt.Errorf("%T.Registers(%v, %q) = %v, want %v", r, v, prefix, got, listed)
		}
		var got []listedRegister
		for _, key := range registerKeys {
			if heads := r.Heads(v, key); heads != nil {
				got = append(got, listedRegister{key, heads})
			}
		}
		if !reflect.DeepEqual(got, all) {
			return fmt.Errorf("%T.Heads at %v gives %v, want %v", r, v, got, all)
		}
		if !r.MayHaveValues() && (len(all) > 0 || slices.ContainsFunc(runs, func(r Run) bool { return r.Look != "" })) {
			return fmt.Errorf("%T has values, and denies it", r)
		}
		return nil
	}
}

// checkValues compares a site's whole text with the model, at some versions.
func (w *world) checkValues(s mesh.Site, versions ...mesh.Vector) {
	for _, v := range versions {
		if err := w.sites[s].model.valuesCheck(v, -1, 1<<30)(w.sites[s].doc); err != nil {
			w.Fatal(err)
		}
	}
}

// checkAllVersions leaves out the cold ones, since reading one would end the state that is being tested.
func (w *world) checkAllVersions(s mesh.Site) {
	d := w.sites[s].doc
	if !d.MayHaveValues() {
		return
	}
	f, checked := d.Freeze(), map[mesh.Vector]bool{}
	defer f.Release()
	for _, v := range append(slices.Clone(w.held), d.watermark) {
		if d.isUsable(v) && !d.IsCold(v) && !checked[v] {
			checked[v] = true
			if err := w.sites[s].model.valuesCheck(v, 0, 1<<30)(f); err != nil {
				w.Fatal(err)
			}
		}
	}
}

// someValues is for an edit whose base text has the given length. It draws on randomness of its own,
// so that a seed's patches and pins do not depend on it.
func (w *world) someValues(patches []Patch, length int) *Values {
	r := w.valueRand
	if r.IntN(4) >= w.valueHabit {
		return nil
	}
	value := func() string { return []string{"", "1", "2", "3"}[r.IntN(4)] }
	v := &Values{Strength: []Strength{Editing, Editing, Undoing, Converting}[r.IntN(4)]}
	for _, p := range patches {
		for left := len([]rune(p.Insert)); left > 0 && r.IntN(8) > 0; {
			run := Run{r.IntN(left + 1), Look("").With("bold", value()).With("id", value())}
			v.Looks, left = append(v.Looks, run), left-run.Length
		}
	}
	for _, key := range []string{"bold", "link"} {
		for at := 0; r.IntN(4) == 0; {
			from := at + r.IntN(min(length-at, []int{0, 3, length}[r.IntN(3)])+1)
			at = from + r.IntN(min(length-from, []int{3, 9, length}[r.IntN(3)])+1)
			v.Paints = append(v.Paints, Paint{from, at, key, value(), r.IntN(4) > 0})
		}
	}
	r.Shuffle(len(v.Paints), func(i, j int) { v.Paints[i], v.Paints[j] = v.Paints[j], v.Paints[i] })
	for _, key := range registerKeys {
		if r.IntN(8) == 0 {
			v.Writes = append(v.Writes, Write{key, []string{"", value()}[r.IntN(2)]})
		}
	}
	return v
}

// withOtherValues sometimes has a copy planned by another build.
func (w *world) withOtherValues(s mesh.Site, e Edit) Edit {
	if m := w.sites[s].model; w.valueRand.IntN(2) == 0 && m.version.Includes(e.Base) {
		e.Values = w.someValues(e.Patches, len(m.visible(e.Base)))
	}
	return e
}

// unfoldedValues counts what only the window needs, and the registers that hold nothing.
func unfoldedValues(d *Doc) (n int) {
	for l := range d.leaves {
		n += len(l.looks.lists().stacks)
	}
	d.registers.from("", func(r register) bool {
		n += bit(r.stack != nil || d.Heads(d.version, r.key) == nil)
		return true
	})
	return n
}
