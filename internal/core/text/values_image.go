package text

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// An image's values are one part for the looks of all its leaves, a count, and that many parts of registers.
// Within a part, whatever is shared is written where it is first used, as a pin's value is.
const (
	colValueCounts = iota
	colRunLengths
	colLookUses
	colStacks
	colRegisterKeys // text: how much is as in the key before, and the rest
	colValueStrings // text
	valueColumns
)

func (f *Frozen) valueParts() []partEncoder {
	var groups [][]register
	size := bytesInPart
	f.registers.from("", func(r register) bool {
		if size >= bytesInPart {
			groups, size = append(groups, nil), 0
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], r)
		size += r.encodedSize()
		return true
	})
	var count wire.Writer
	count.Count(len(groups))
	parts := []partEncoder{f.encodeLooks, func(*columnWriter) []byte { return count }}
	for _, group := range groups {
		parts = append(parts, func(w *columnWriter) []byte { return encodeRegisters(w, group) })
	}
	return parts
}

// encodedSize is rough, but unlike the weight it is the same wherever the register is.
func (r register) encodedSize() int {
	n := len(r.key)
	for _, h := range r.folded {
		n += 2 + len(h.Value)
	}
	for _, l := range r.stack.all() {
		n += 4 + len(l.value)
	}
	return n
}

type valueEncoder struct {
	*columnWriter
	stacks      map[*stack]int
	assignments map[*assignment]int
	writers     map[*writer]int
}

func newValueEncoder(out *columnWriter) valueEncoder {
	return valueEncoder{out, map[*stack]int{}, map[*assignment]int{}, map[*writer]int{}}
}

func (f *Frozen) encodeLooks(out *columnWriter) []byte {
	e, c, numbers := newValueEncoder(out), &out.columns, map[Look]int{}
	writeLook := func(look Look) {
		if writeUse(&c[colLookUses], numbers, look) {
			c[colValueStrings].Text(string(look))
		}
	}
	for l := range f.leaves() {
		l.looks.lists().folded.write(&c[colValueCounts], &c[colRunLengths], writeLook)
		l.looks.lists().stacks.write(&c[colValueCounts], &c[colRunLengths], e.stack)
	}
	return out.pack(colRegisterKeys, valueColumns-colRegisterKeys)
}

func (l runList[T]) write(counts, lengths *wire.Writer, writeValue func(T)) {
	counts.Count(len(l))
	for i, r := range l {
		lengths.Count(int(r.end) - l.start(i) - 1)
		writeValue(r.value)
	}
}

func encodeRegisters(out *columnWriter, registers []register) []byte {
	e, c, last := newValueEncoder(out), &out.columns, ""
	for _, r := range registers {
		same := 0
		for same < min(len(last), len(r.key), maxSharedKey) && last[same] == r.key[same] {
			same++
		}
		c[colRegisterKeys].Count(same)
		c[colRegisterKeys].Text(r.key[same:])
		last = r.key
		c[colValueCounts].Count(len(r.folded))
		for _, h := range r.folded {
			c[colValueCounts].Byte(byte(h.Strength))
			c[colValueStrings].Text(h.Value)
		}
		e.layers(r.stack.all())
	}
	return out.pack(colRegisterKeys, valueColumns-colRegisterKeys)
}

// maxSharedKey keeps a forged image from making many long keys of a few bytes.
const maxSharedKey = 127

func (e *valueEncoder) stack(s *stack) {
	if writeUse(&e.columns[colStacks], e.stacks, s) {
		e.layers(s.all())
	}
}

func (e *valueEncoder) layers(ls layers) {
	w := &e.columns[colStacks]
	w.Count(len(ls))
	for _, l := range ls {
		w.Count(bit(l.open) | bit(l.spared)<<1)
		if !writeUse(w, e.assignments, l.assignment) {
			continue
		}
		e.columns[colValueStrings].Text(l.key)
		e.columns[colValueStrings].Text(l.value)
		if by := l.by; writeUse(w, e.writers, by) {
			w.Vector(by.base)
			w.Fixed64(by.key)
			w.Uint(by.number)
			w.Byte(byte(by.site))
			w.Byte(byte(by.strength))
		}
	}
}

// decodeValues reads what valueParts wrote.
func (d *Doc) decodeValues(r *imageReader, leaves []*leaf) {
	d.hasValues = true
	r.decodePart(valueColumns, func(p part) error {
		dec := valueDecoder{part: p, version: d.version}
		return dec.looks(leaves)
	})
	for n := r.uint(); n > 0 && r.err == nil; n-- {
		r.decodePart(valueColumns, func(p part) error {
			dec := valueDecoder{part: p, version: d.version}
			return dec.registers(&d.registers, &d.generations)
		})
	}
	d.weight.looks = weighLooks(slices.Values(leaves))
}

type valueDecoder struct {
	part
	version     mesh.Vector
	stacks      []*stack
	assignments []*assignment
	writers     []*writer
}

func (dec *valueDecoder) looks(leaves []*leaf) error {
	var looks []Look
	readLook := func() Look {
		return readUse(dec.part[colLookUses], &looks, func() Look { return dec.checked(Look(dec.part[colValueStrings].Text())) })
	}
	readStack := func() *stack { return readUse(dec.part[colStacks], &dec.stacks, dec.stack) }
	for _, l := range leaves {
		l.looks = newLeafLooks(readRuns(dec.part, l.stored, readLook), readRuns(dec.part, l.stored, readStack))
	}
	for _, a := range dec.assignments {
		if a.key == "" {
			dec.checked(Look(a.value))
		}
	}
	return dec.end()
}

func (dec *valueDecoder) checked(look Look) Look {
	if !look.IsValid() {
		dec.fail()
	}
	return look
}

func readRuns[T comparable](p part, stored int, readValue func() T) runList[T] {
	runs := make(runList[T], 0, p[colValueCounts].Below(uint64(min(stored, len(p[colRunLengths].Rest()))+1)))
	for range cap(runs) {
		length := 1 + int(p[colRunLengths].Below(uint64(stored-runs.end())))
		if p[colRunLengths].Err() != nil {
			break
		}
		runs = runs.extended(runs.end()+length, readValue())
	}
	return runs.packed()
}

func (dec *valueDecoder) registers(into *registers, g *generations) error {
	keys, counts, last := dec.part[colRegisterKeys], dec.part[colValueCounts], ""
	for len(keys.Rest()) > 0 && !dec.failed() {
		r := register{key: last[:keys.Below(uint64(min(len(last), maxSharedKey)+1))] + keys.Text()}
		for range counts.Count() {
			r.folded = append(r.folded, Head{dec.part[colValueStrings].Text(), dec.strength(counts)})
		}
		r.stack, last = dec.stack(), r.key
		into.put(r, g)
	}
	return dec.end()
}

func (dec *valueDecoder) strength(r *wire.Reader) Strength {
	s := Strength(r.Byte())
	if !s.isValid() {
		r.Fail()
	}
	return s
}

func (dec *valueDecoder) stack() *stack {
	r := dec.part[colStacks]
	ls := make(layers, r.Count())
	for i := range ls {
		flags := r.Below(4)
		ls[i] = layer{readUse(r, &dec.assignments, dec.assignment), flags&1 != 0, flags&2 != 0}
	}
	if !slices.IsSortedFunc(ls, compareLayers) {
		r.Fail()
	}
	return stackOf(ls)
}

func (dec *valueDecoder) assignment() *assignment {
	texts := dec.part[colValueStrings]
	return &assignment{key: texts.Text(), value: texts.Text(), by: readUse(dec.part[colStacks], &dec.writers, dec.writer)}
}

func (dec *valueDecoder) writer() *writer {
	r := dec.part[colStacks]
	w := &writer{base: r.Vector(), key: r.Fixed64(), number: r.Uint(), site: r.Site(), strength: dec.strength(r)}
	if !w.isIn(dec.version) || w.isIn(w.base) || !dec.version.Includes(w.base) {
		r.Fail()
	}
	return w
}
