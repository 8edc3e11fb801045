package bench

import (
	"cmp"
	"math/rand/v2"
	"sort"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/internal/prose"
)

// The mix, as docs/bench.md describes it.
const (
	agentShare               = 0.7
	leastRewrite, topRewrite = 5, 60   // characters
	leastTokens, topTokens   = 60, 300 // 180 on average
	gapShare                 = 0.01    // of IDs, never used
	travelShare              = 0.1     // of agents' bases, read at another site
	jumpShare                = 0.02    // of keystrokes, in a new place
	backspaceShare           = 0.15
	clauseNumber             = 8 // characters at the start of a clause that nobody edits
)

// A draft is one patch. It inserts either a key or so many characters of prose.
type draft struct {
	writer             *writer
	base               *view
	at, remove, insert int
	key                byte
	tokens             int
	kind               kind
	change             string // unless the kind is wording: the JSON that takes the place of the patch
}

// An author makes up one site's edits. It keeps no text: a view says where the clauses are.
type author struct {
	prose.Writer
	zipf       zipf
	oldestBase time.Duration // if not the usual one
}

// rewrite is an agent's edit, on a version that it read up to a minute ago.
func (a author) rewrite(doc *document, home *site, m *mirror, now time.Duration) draft {
	agents := doc.agents[home.index]
	age := time.Duration(a.Int64N(int64(cmp.Or(a.oldestBase, oldestBase))))
	newest := m.newest.Load()
	if other := doc.mirrors[a.IntN(3)]; other != nil && age > time.Second && a.Float64() < travelShare*1.5 && other.lively(now) {
		// A third of these draws are the same site again. Views from the last second may not have arrived.
		if v := other.since(now - age); now-v.at > time.Second {
			m = other
		}
	}
	base := m.since(now - age)
	clause := a.clause(len(newest.clauses))
	remove, insert := a.sizes(newest, clause)
	from, room := editable(base, clause)
	remove = min(remove, room)
	return draft{writer: agents[a.IntN(len(agents))], base: base, at: from + a.IntN(room-remove+1),
		remove: remove, insert: insert, tokens: leastTokens + a.IntN(topTokens-leastTokens+1)}
}

// sizes keeps the text near its first length. Concurrent rewrites are all kept, and most of what
// an old base deletes in a hot clause is gone already. So a grown clause gets the larger of two
// draws as its deletion, and as the whole text goes from 5% to 15% over, the draws go to their extremes.
func (a author) sizes(newest *view, clause int) (remove, insert int) {
	x, y := leastRewrite+a.IntN(topRewrite-leastRewrite+1), leastRewrite+a.IntN(topRewrite-leastRewrite+1)
	small, large := min(x, y), max(x, y)
	if newest.hasShrunk(clause) {
		return small, large
	}
	pressure := min(max(0, (newest.growth()-0.05)/0.10), 1)
	return large + int(pressure*float64(topRewrite-large)), small - int(pressure*float64(small-leastRewrite))
}

// keystroke is an editor's edit, on the newest version that its watch has shown.
func (a author) keystroke(doc *document, home *site, m *mirror) draft {
	editors := doc.editors[home.index]
	return a.keystrokeBy(editors[a.IntN(len(editors))], m)
}

func (a author) keystrokeBy(w *writer, m *mirror) draft {
	base := m.newest.Load()
	jump := w.offset == 0 || a.Float64() < jumpShare
	if jump {
		w.clause = a.clause(len(base.clauses))
	}
	from, room := editable(base, w.clause)
	if w.offset = min(w.offset, room); jump {
		w.offset = a.IntN(room + 1)
	}
	if w.offset > 0 && a.Float64() < backspaceShare {
		w.offset--
		return draft{writer: w, base: base, at: from + w.offset, remove: 1}
	}
	if w.word == "" {
		w.word = a.Word() + " "
	}
	d := draft{writer: w, base: base, at: from + w.offset, insert: 1, key: w.word[0]}
	w.word, w.offset = w.word[1:], w.offset+1
	return d
}

func editable(v *view, clause int) (from, room int) {
	s := v.clauses[clause%len(v.clauses)]
	kept := min(clauseNumber, s.length())
	return int(s.from) + kept, s.length() - kept
}

// clause draws one of n by Zipf's law, with the hot ones scattered over the document.
func (a author) clause(n int) int {
	const prime = 1237
	return (a.zipf.draw(a.Rand, n)*prime + n/2) % n
}

// encode returns the request's body, and the ID within it.
func (a author) encode(d draft, ids idForm, number int) (body, id []byte) {
	body = append(make([]byte, 0, 176+len(d.writer.name)+len(d.base.version)), `{"id":"`...)
	start := len(body)
	body = ids.appendID(body, d.writer, number)
	id = body[start:]
	body = append(append(body, `","base":"`...), d.base.version...)
	body = strconv.AppendInt(append(body, `","tokens":`...), int64(d.tokens), 10)
	if d.kind != wording {
		return append(append(append(body, ','), d.change...), '}'), id
	}
	body = strconv.AppendInt(append(body, `,"patches":[{"at":`...), int64(d.at), 10)
	body = strconv.AppendInt(append(body, `,"delete":`...), int64(d.remove), 10)
	body = append(body, `,"insert":"`...)
	if d.key != 0 {
		body = append(body, d.key)
	} else {
		body = a.AppendWords(body, d.insert)
	}
	return append(body, `"}]}`...), id
}

// zipf holds the running sums of 1/rank.
type zipf []float64

func newZipf(n int) zipf {
	z, sum := make(zipf, n), 0.0
	for i := range z {
		sum += 1 / float64(i+1)
		z[i] = sum
	}
	return z
}

// draw returns a rank below n, counted from 0.
func (z zipf) draw(random *rand.Rand, n int) int {
	n = min(n, len(z))
	return sort.SearchFloat64s(z[:n], random.Float64()*z[n-1])
}

// share is the chance of drawing a rank, out of n.
func (z zipf) share(rank, n int) float64 { return 1 / float64(rank+1) / z[n-1] }
