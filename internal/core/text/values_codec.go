package text

import "quillmesh.dev/quillmesh/internal/wire"

// Size counts the runs, paints and writes, and the bytes of their strings. Looks, and the keys and values of paints, count once each.
func (v *Values) Size() (items, bytes int) {
	if v == nil {
		return 0, 0
	}
	counted := map[string]bool{}
	count := func(s string) {
		if !counted[s] {
			counted[s], bytes = true, bytes+len(s)
		}
	}
	for _, r := range v.Looks {
		count(string(r.Look))
	}
	for _, p := range v.Paints {
		count(p.Key)
		count(p.Value)
	}
	for _, w := range v.Writes {
		bytes += len(w.Key) + len(w.Value)
	}
	return len(v.Looks) + len(v.Paints) + len(v.Writes), bytes
}

// WriteValues encodes Values that are not nil. A string that looks or paints repeat is spelled out once.
func WriteValues(w *wire.Writer, v *Values) {
	numbers := map[string]int{}
	writeShared := func(s string) {
		if writeUse(w, numbers, s) {
			w.Text(s)
		}
	}
	w.Byte(byte(v.Strength))
	w.Count(len(v.Looks))
	for _, r := range v.Looks {
		w.Count(r.Length)
		writeShared(string(r.Look))
	}
	w.Count(len(v.Paints))
	last := 0
	for _, p := range v.Paints {
		w.Int(int64(p.From - last))
		w.Count(p.To - p.From)
		w.Bool(p.Reaches)
		writeShared(p.Key)
		writeShared(p.Value)
		last = p.From
	}
	w.Count(len(v.Writes))
	for _, x := range v.Writes {
		w.Text(x.Key)
		w.Text(x.Value)
	}
}

// ReadValues undoes WriteValues. Whether the result makes sense is for Fit to say.
func ReadValues(r *wire.Reader) *Values {
	var shared []string
	readShared := func() string { return readUse(r, &shared, r.Text) }
	v := &Values{Strength: Strength(r.Byte())}
	for range r.Count() {
		v.Looks = append(v.Looks, Run{int(r.Uint()), Look(readShared())})
	}
	from := 0
	for range r.Count() {
		from += int(r.Int())
		v.Paints = append(v.Paints, Paint{From: from, To: from + int(r.Uint()), Reaches: r.Bool(), Key: readShared(), Value: readShared()})
	}
	for range r.Count() {
		v.Writes = append(v.Writes, Write{r.Text(), r.Text()})
	}
	return v
}
