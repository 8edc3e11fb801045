package text

import (
	"iter"
	"slices"
	"strings"

	"github.com/google/btree"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Heads returns those of one of the document's registers, in order, so that the first is its value.
// It returns nil if all of them are empty. The result must not be changed.
func (d *Doc) Heads(at mesh.Vector, key string) []Head {
	d.useForValues(at)
	return d.registers.get(key).headsAt(at)
}

// Heads is as for a Doc.
func (f *Frozen) Heads(at mesh.Vector, key string) []Head {
	return f.registersAt(at).get(key).headsAt(at)
}

// Registers yields the keys that begin with a prefix and have Heads, in order, with those.
// The document must not be edited or tidied meanwhile.
func (d *Doc) Registers(at mesh.Vector, prefix string) iter.Seq2[string, []Head] {
	return func(yield func(string, []Head) bool) {
		d.useForValues(at)
		d.registers.list(at, prefix, yield)
	}
}

// Registers is as for a Doc.
func (f *Frozen) Registers(at mesh.Vector, prefix string) iter.Seq2[string, []Head] {
	return func(yield func(string, []Head) bool) { f.registersAt(at).list(at, prefix, yield) }
}

// useForValues spares a plain document the decoding of its cold history.
func (d *Doc) useForValues(at mesh.Vector) {
	if d.hasValues {
		d.use(at)
	}
}

func (f *Frozen) registersAt(at mesh.Vector) *registers {
	f.leasedBlocks() // which panics if f has been released
	if f.hasValues {
		f = f.holding(at)
	}
	return &f.registers
}

// register is one of the document's. Each of the writes in its stack replaces all the folded heads.
type register struct {
	key    string
	folded []Head
	stack  *stack
}

func (r register) isEmpty() bool { return r.folded == nil && r.stack == nil }

func (r register) headsAt(v mesh.Vector) []Head {
	heads := r.stack.all().headsAt(v)
	if heads == nil {
		return r.folded
	}
	if !slices.ContainsFunc(heads, func(h Head) bool { return h.Value != "" }) {
		return nil
	}
	return heads
}

// fold takes a register that has a settled write.
func (r register) fold(settled mesh.Vector) register {
	if r.stack.layers.allIn(settled) {
		return register{key: r.key, folded: r.headsAt(settled)}
	}
	return register{key: r.key, stack: stackOf(r.stack.layers.stillNeeded(settled))}
}

func (r register) weight() int {
	if r.isEmpty() {
		return 0
	}
	n := bytesPerRegister + len(r.key) + capacity(r.folded) + r.stack.weight()
	for _, h := range r.folded {
		n += len(h.Value)
	}
	for _, l := range r.stack.all() {
		n += l.weight()
	}
	return n
}

// registers is a document's, in the order of their keys. It is frozen by copying the struct.
type registers struct {
	all      *btree.BTreeG[register] // nil if there are none
	unfolded *btree.BTreeG[string]   // the keys of those that have a stack
	owner    generation
	weight   int
}

func (rs *registers) get(key string) register {
	if rs.all != nil {
		if r, found := rs.all.Get(register{key: key}); found {
			return r
		}
	}
	return register{key: key}
}

// from visits the registers from a key on, until visit returns false.
func (rs *registers) from(key string, visit func(register) bool) {
	if rs.all != nil {
		rs.all.AscendGreaterOrEqual(register{key: key}, visit)
	}
}

func (rs *registers) list(at mesh.Vector, prefix string, yield func(string, []Head) bool) {
	rs.from(prefix, func(r register) bool {
		if !strings.HasPrefix(r.key, prefix) {
			return false
		}
		heads := r.headsAt(at)
		return heads == nil || yield(r.key, heads)
	})
}

func (rs *registers) put(r register, g *generations) {
	rs.own(g)
	var old register
	if r.isEmpty() {
		old, _ = rs.all.Delete(r)
	} else {
		old, _ = rs.all.ReplaceOrInsert(r)
	}
	if r.stack != nil {
		rs.unfolded.ReplaceOrInsert(r.key)
	} else {
		rs.unfolded.Delete(r.key)
	}
	rs.weight += r.weight() - old.weight()
	if rs.all.Len() == 0 {
		*rs = registers{}
	}
}

func (rs *registers) own(g *generations) {
	const degree = 16
	switch {
	case rs.all == nil:
		rs.all, rs.unfolded = btree.NewG(degree, func(a, b register) bool { return a.key < b.key }), btree.NewOrderedG[string](degree)
	case !g.owns(rs.owner):
		// Clone writes to its receiver, which others may be reading. So it is given a copy of that.
		rs.all, rs.unfolded = new(*rs.all).Clone(), new(*rs.unfolded).Clone()
	default:
		return
	}
	rs.owner = g.now
}

// nextUnfolded returns the first key, from the given one on, whose register has a stack.
func (rs *registers) nextUnfolded(from string) (key string, found bool) {
	if rs.all != nil {
		rs.unfolded.AscendGreaterOrEqual(from, func(k string) bool {
			key, found = k, true
			return false
		})
	}
	return key, found
}

func (m *merge) writeRegisters(by *writer) {
	for _, w := range m.edit.Values.Writes {
		r := m.registers.get(w.Key)
		r.stack = r.stack.with(layer{assignment: &assignment{by: by, value: w.Value}})
		m.registers.put(r, &m.generations)
	}
}

// foldRegisters goes on through the registers that have stacks. It returns the work done, which is below the budget only when it has finished.
func (p *purge) foldRegisters(budget int) (work int) {
	const workPerRegister = 16
	for work < budget {
		key, found := p.registers.nextUnfolded(p.nextRegister)
		if !found {
			break
		}
		r := p.registers.get(key)
		if r.stack.layers.anyIn(p.sweep.target) {
			p.registers.put(r.fold(p.sweep.target), &p.generations)
		}
		p.nextRegister, work = key+"\x00", work+workPerRegister+len(r.stack.layers)
	}
	return work
}
