package bench

import (
	"iter"
	"math"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// outcome is how an edit ended.
type outcome int32

const (
	pending outcome = iota
	acknowledged
	refused // for lack of tokens, so it must never be applied or charged
	shed    // under overload, and not sent again: it may have been applied
	unknown // refused, but after an attempt that may have been applied
	failed  // an answer that the contract does not allow, or none for too long
)

// A record is all that we learn about one edit. Every figure is worked out from the records
// afterwards, so a scenario can choose its windows once it knows when things happened.
type record struct {
	due     time.Duration // the intended send, on the run's clock
	doc     int32
	tokens  int16
	kind    kind
	inserts bool    // else it may change nothing, and a watcher need not hear of it
	guarded bool    // sent with if_unchanged, so that its answer waits for a decision
	light   bool    // its writer is a lightWriter
	charged [3]bool // found in each site's ledger, at the end

	outdated atomic.Bool // acknowledged and charged, but it must change nothing
	outcome  atomic.Int32
	attempts atomic.Int32
	sent     lapse    // first written to a socket
	answered lapse    // for the last time
	seen     [3]lapse // by each site's watcher
}

func (r *record) ended() outcome { return outcome(r.outcome.Load()) }

// mustShow reports whether every watcher has to see the edit change the text.
func (r *record) mustShow() bool { return r.ended() == acknowledged && r.inserts && !r.outdated.Load() }

// A lapse is how long after the intended send something happened, if it has.
type lapse struct{ micros atomic.Int32 }

// set reports whether this is the first time.
func (l *lapse) set(d time.Duration) bool {
	return l.micros.CompareAndSwap(0, int32(min(max(1, d.Microseconds()), math.MaxInt32)))
}

func (l *lapse) get() (d time.Duration, happened bool) {
	micros := l.micros.Load()
	return time.Duration(micros) * time.Microsecond, micros != 0
}

const pageSize = 1 << 16

// records is one site's edits in the order that they were due. One goroutine adds, and any may
// read. Its pages hold no pointers, so tens of millions cost the garbage collector nothing.
type records struct {
	pages [1 << 13]*[pageSize]record
	count atomic.Int64
}

func (rs *records) add(due time.Duration, doc int, tokens int, inserts bool) (int32, *record) {
	return rs.addInMode(due, doc, tokens, inserts, false, wording)
}

func (rs *records) addInMode(due time.Duration, doc int, tokens int, inserts, guarded bool, k kind) (int32, *record) {
	i := rs.len()
	if i%pageSize == 0 {
		rs.pages[i/pageSize] = new([pageSize]record)
	}
	r := rs.at(i)
	r.due, r.doc, r.tokens, r.inserts, r.guarded, r.kind = due, int32(doc), int16(tokens), inserts, guarded, k
	rs.count.Add(1)
	return int32(i), r
}

func (rs *records) len() int         { return int(rs.count.Load()) }
func (rs *records) at(i int) *record { return &rs.pages[i/pageSize][i%pageSize] }

// between visits the records that were due from one moment up to another.
func (rs *records) between(from, to time.Duration) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		n := rs.len()
		for i := sort.Search(n, func(i int) bool { return rs.at(i).due >= from }); i < n && rs.at(i).due < to; i++ {
			if !yield(rs.at(i)) {
				return
			}
		}
	}
}

func (rs *records) all() iter.Seq[*record] { return rs.between(0, never) }

// never is later than any moment, and longer than any wait.
const never = time.Duration(math.MaxInt64)

const gap = -1

// A writer is one agent or editor. It stays with one site and one document.
type writer struct {
	name       string
	credential string // if not the run's own
	index      int    // among the run's writers
	site       *site

	clause, offset int // an editor's cursor
	word           string

	mu    sync.Mutex
	edits []int32 // for each number from 1, the edit's place in the site's records, or gap
}

// number gives the writer's next number to a record, or to a gap.
func (w *writer) number(index int32) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.edits = append(w.edits, index)
	return len(w.edits)
}

// lookup finds the record behind an edit's ID. It reports ours for any ID in the name of
// one of this run's writers, with a nil record if that writer never sent it.
func (r *run) lookup(id string) (rec *record, ours bool) {
	w, n := r.ids.parse(id)
	if w == nil {
		return nil, false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if n < 1 || n > len(w.edits) || w.edits[n-1] == gap {
		return nil, true
	}
	return w.site.records.at(int(w.edits[n-1])), true
}
