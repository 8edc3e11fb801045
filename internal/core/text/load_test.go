package text

import (
	"fmt"
	"math/rand/v2"
	"sort"
	"strconv"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
)

// load is the benchmark's mix of edits at some rate, with time counted in edits.
type load struct {
	clauses   int // of the contract
	perSecond int
	writers   int
	window    int // how far the watermark is behind
	edits     int
}

// mix makes a load's edits with three real documents, whose links take 40, 80 and 120 ms.
type mix struct {
	load
	words   prose.Writer
	docs    [mesh.Sites]*Doc
	lengths [mesh.Sites]clauseLengths
	trails  [mesh.Sites]trail
	logs    [mesh.Sites][]logged // what some site has yet to apply
	due     map[int][]*Edit      // by the time at which they are sent
	zipf    []float64
	hottest []int
	names   []Author
	order   []*Edit // in which site 0 applied them
}

type logged struct {
	*Edit
	at int
}

// trail settles a document a fixed number of edits behind, and tidies it as a replica would.
type trail struct{ versions []mesh.Vector }

const tidyEvery = 250

// follow reports whether a batch has ended, so that it is time to tidy.
func (t *trail) follow(d *Doc, window int) bool {
	if d.Version().Sum()%tidyEvery != 0 {
		return false
	}
	if t.versions = append(t.versions, d.Version()); len(t.versions) > window/tidyEvery {
		d.Settle(t.versions[0])
		t.versions = t.versions[1:]
	}
	return true
}

// generate returns the edits in the order in which one site applied them. The first writes the contract.
func (l load) generate() []*Edit {
	m := mix{load: l, words: prose.New(1), due: map[int][]*Edit{}}
	first := &Edit{Patches: []Patch{{Insert: string(m.words.AppendWords(nil, l.clauses*prose.ClauseLength))}}}
	m.order = append(m.order, first)
	for s := range m.docs {
		m.docs[s] = New()
		m.docs[s].Apply(first)
		for c := range l.clauses {
			m.lengths[s].add(c, prose.ClauseLength)
		}
	}
	sum := 0.0
	for rank := range l.clauses {
		sum += 1 / float64(rank+1)
		m.zipf = append(m.zipf, sum)
	}
	for i := range l.writers {
		m.names = append(m.names, Author{fmt.Sprint("writer-", i), i >= l.editors()})
	}
	m.hottest = m.words.Perm(l.clauses)
	for now := 0; len(m.order) < l.edits; now++ {
		m.prepare(now)
		for _, e := range m.due[now] {
			e.Seen = m.docs[e.Site].Version()
			m.logs[e.Site] = append(m.logs[e.Site], logged{e, now})
			m.apply(e.Site, e)
		}
		delete(m.due, now)
		m.deliver(now)
	}
	return m.order[:l.edits]
}

func (l load) editors() int { return l.writers * 150 / 550 }

// prepare reads a clause at one site, and decides what to send there later.
func (m *mix) prepare(now int) {
	r, s := m.words.Rand, mesh.Site(m.words.IntN(mesh.Sites))
	clause := m.hottest[sort.SearchFloat64s(m.zipf, r.Float64()*m.zipf[m.clauses-1])]
	from := m.lengths[s].before(clause) + 1 // a clause keeps its first character
	length := m.lengths[s].before(clause+1) - from
	deleted, inserted, wait, writer := m.keystroke(r)
	if r.IntN(10) < 7 {
		deleted, inserted = 5+r.IntN(56), 5+r.IntN(56)
		wait, writer = r.IntN(60*m.perSecond), m.editors()+r.IntN(m.writers-m.editors())
		if deleted < inserted && length > 720 {
			deleted, inserted = inserted, deleted
		}
	}
	deleted = min(deleted, length)
	patch := Patch{from + r.IntN(length-deleted+1), deleted, string(m.words.AppendWords(nil, inserted))}
	e := &Edit{Site: s, Base: m.docs[s].Version(), Key: r.Uint64(), Author: m.names[writer], Patches: []Patch{patch}}
	e.ID = e.Author.Name + ":" + strconv.Itoa(now/m.writers)
	m.due[now+wait] = append(m.due[now+wait], e)
	if wait > m.perSecond && r.IntN(700) == 0 {
		retry := *e
		retry.Site = (s + 1) % mesh.Sites
		m.due[now+wait] = append(m.due[now+wait], &retry)
	}
}

func (m *mix) keystroke(r *rand.Rand) (deleted, inserted, wait, writer int) {
	if r.IntN(5) == 0 {
		deleted = 1
	}
	return deleted, 1 - deleted, m.perSecond * (150 + r.IntN(100)) / 1000, r.IntN(m.editors())
}

func (m *mix) deliver(now int) {
	for from := range mesh.Everyone.All() {
		log, behind := m.logs[from], 0
		for to := range mesh.Everyone.Without(from).All() {
			d, delay := m.docs[to], m.perSecond*40*int(from+to)/1000
			next := len(log) - int(m.docs[from].Version()[from]-d.Version()[from])
			for ; next < len(log) && log[next].at+delay <= now && d.Version().Includes(log[next].Seen); next++ {
				m.apply(to, log[next].Edit)
			}
			behind = max(behind, len(log)-next)
		}
		m.logs[from] = log[len(log)-behind:]
	}
}

func (m *mix) apply(s mesh.Site, e *Edit) {
	d, lengths := m.docs[s], &m.lengths[s]
	patches := d.Apply(e).Patches
	for i := len(patches) - 1; i >= 0; i-- {
		lengths.add(lengths.holding(patches[i].At-1), len(patches[i].Insert)-patches[i].Delete)
	}
	if m.trails[s].follow(d, m.window) {
		tidyAll(d)
	}
	if s == 0 {
		m.order = append(m.order, e)
	}
}

// clauseLengths is a Fenwick tree.
type clauseLengths [4097]int

func (f *clauseLengths) add(clause, delta int) {
	for i := clause + 1; i < len(f); i += i & -i {
		f[i] += delta
	}
}

func (f *clauseLengths) before(clause int) (n int) {
	for i := clause; i > 0; i -= i & -i {
		n += f[i]
	}
	return n
}

func (f *clauseLengths) holding(offset int) (clause int) {
	for step := 2048; step > 0; step /= 2 {
		if f[clause+step] <= offset {
			clause += step
			offset -= f[clause]
		}
	}
	return clause
}
