package admission

import (
	"hash/maphash"
	"math"
)

// Writer is all that tells the sender of an edit from others. Any of it may be missing.
type Writer struct {
	Author     string // which is the credential's name, if there is one
	Name       string // of the writer in its ID
	Agent      bool
	Connection uint32 // a hash of the one that it came by
}

// names are hashes of the groups that an edit counts towards. It has a connection only if its ID names no writer.
type names struct{ author, writer, connection uint64 }

var seed = maphash.MakeSeed()

func (w *Writer) names(doc string) names {
	type part struct {
		author uint64
		name   string
		agent  bool
	}
	author := maphash.String(seed, w.Author)
	if w.Name != "" {
		return names{author: author, writer: maphash.Comparable(seed, part{author: author, name: w.Name})}
	}
	// Such an author's agents in one document count as one writer, and its people there as another.
	return names{author, maphash.Comparable(seed, part{^author, doc, w.Agent}), author + 1 + uint64(w.Connection)}
}

const (
	// memory is the intervals over which edits are counted.
	memory = 20
	// bytesPerEdit that an edit inserts count as one edit more.
	bytesPerEdit = 1 << 10
)

// weights counts what each writer has lately offered. Edits that were refused count too, so a writer gains by backing off.
type weights struct {
	latest, before map[uint64]float32 // each covers memory intervals
	intervals      int                // that latest has covered so far
}

func (w *weights) add(n names, bytes int) {
	if w.latest == nil {
		w.latest = map[uint64]float32{}
	}
	edits := float32(1 + bytes/bytesPerEdit)
	w.latest[n.author] += edits
	w.latest[n.writer] += edits
	if n.connection != 0 {
		w.latest[n.connection] += edits
	}
}

// of is an edit's weight: the count of its author times that of its writer.
// So an author gains little by naming many writers, and those who share a credential are still told apart.
func (w *weights) of(n names) float32 {
	writer := w.count(n.writer)
	if n.connection != 0 {
		writer = float32(math.Sqrt(float64(writer * w.count(n.connection))))
	}
	return w.count(n.author) * writer
}

func (w *weights) count(name uint64) float32 {
	return w.latest[name] + w.before[name]*float32(memory-w.intervals)/memory
}

// age ends an interval.
func (w *weights) age() {
	if w.intervals++; w.intervals < memory {
		return
	}
	clear(w.before)
	w.latest, w.before, w.intervals = w.before, w.latest, 0
	if w.empty() {
		*w = weights{}
	}
}

func (w *weights) empty() bool { return len(w.latest)+len(w.before) == 0 }
