package replica

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// slot holds an entry's bytes, and until it is applied the entry itself.
type slot struct {
	data  []byte
	entry *entry
}

// log is the newest part of one site's entries, which are numbered from 1.
type log struct {
	trimmed uint64 // entries before slots[0]
	slots   []slot
	bytes   int
}

func (l *log) held() uint64        { return l.trimmed + uint64(len(l.slots)) }
func (l *log) at(seq uint64) *slot { return &l.slots[seq-l.trimmed-1] }

// beyond returns the slots that follow entry seq.
func (l *log) beyond(seq uint64) []slot { return l.slots[min(seq, l.held())-l.trimmed:] }

func (l *log) append(s slot) {
	l.slots = append(l.slots, s)
	l.bytes += len(s.data)
}

// cut drops the entries beyond seq.
func (l *log) cut(seq uint64) {
	tail := l.beyond(seq)
	l.forget(tail)
	l.slots = l.slots[:len(l.slots)-len(tail)]
}

// trim drops the entries up to seq, which may be beyond the end.
func (l *log) trim(seq uint64) {
	if seq <= l.trimmed {
		return
	}
	rest := l.beyond(seq)
	l.forget(l.slots[:len(l.slots)-len(rest)])
	l.trimmed, l.slots = seq, rest
}

func (l *log) forget(slots []slot) {
	for _, s := range slots {
		l.bytes -= len(s.data)
	}
	clear(slots)
}

// run copies out the entries in (after, through], stopping once it has limit bytes.
func (l *log) run(site mesh.Site, after, through uint64, limit int) run {
	out := run{site: site, after: after}
	for seq := after + 1; seq <= through && limit > 0; seq++ {
		data := l.at(seq).data
		out.entries = append(out.entries, data)
		limit -= len(data)
	}
	return out
}

type logs [mesh.Sites]log

func (ls *logs) held() mesh.Vector {
	return mesh.Vector{ls[0].held(), ls[1].held(), ls[2].held()}
}

func (ls *logs) trimmed() mesh.Vector {
	return mesh.Vector{ls[0].trimmed, ls[1].trimmed, ls[2].trimmed}
}

// runs copies out the entries in (after, through], with at most about limit bytes of each site's.
func (ls *logs) runs(after, through mesh.Vector, limit int) (runs []run) {
	for s := range mesh.Everyone.All() {
		if after[s] < through[s] && after[s] >= ls[s].trimmed {
			runs = append(runs, ls[s].run(s, after[s], through[s], limit))
		}
	}
	return runs
}

// run is consecutive entries of one site, on their way to a disk or a peer.
type run struct {
	site    mesh.Site
	after   uint64
	entries [][]byte
}

func (r *run) end() uint64 { return r.after + uint64(len(r.entries)) }

func runsSize(runs []run) (size int) {
	for _, r := range runs {
		size += 16
		for _, data := range r.entries {
			size += len(data) + 2
		}
	}
	return size
}

func writeRuns(w *wire.Writer, runs []run) {
	w.Count(len(runs))
	for _, r := range runs {
		w.Byte(byte(r.site))
		w.Uint(r.after)
		w.Count(len(r.entries))
		for _, data := range r.entries {
			w.Bytes(data)
		}
	}
}

func readRuns(r *wire.Reader) []run {
	runs := make([]run, r.Below(mesh.Sites+1))
	for i := range runs {
		runs[i] = run{site: r.Site(), after: r.Below(1 << 62), entries: make([][]byte, r.Count())}
		for j := range runs[i].entries {
			runs[i].entries[j] = r.Bytes()
		}
	}
	return runs
}
