package bench

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/prose"
)

// desk is an author with a minute of history to draw on, and no cluster.
func desk() (author, *document, *site, *mirror) {
	r := &run{writers: map[string]*writer{}, zipf: newZipf(3000), sites: []*site{{}}}
	r.homes = r.sites
	doc := r.newDocument(0, r.peakCast())
	m := doc.mirrors[0]
	m.text = newRope(prose.New(1).Contract(3_000_000))
	for now := time.Duration(0); now <= oldestBase; now += historyEvery {
		m.version = now.String()
		m.publish(now, true)
	}
	return author{Writer: prose.New(2), zipf: r.zipf}, doc, r.sites[0], m
}

func TestRewritesFollowTheMix(t *testing.T) {
	const n = 50_000
	a, doc, home, m := desk()
	hottest := m.newest.Load().clauses[1500]
	var tokens, age, hits float64
	for i := range n {
		d := a.rewrite(doc, home, m, oldestBase)
		body, _ := a.encode(d, countedIDs{}, i)
		var edit client.Edit
		if err := json.Unmarshal(body, &edit); err != nil {
			t.Fatalf("%s: %v", body, err)
		}
		p := edit.Patches[0]
		if min(p.Delete, len(p.Insert)) < 5 || max(p.Delete, len(p.Insert)) > 60 {
			t.Fatalf("%s", body)
		}
		if int(hottest.from) <= p.At && p.At+p.Delete <= int(hottest.to) {
			hits++
		}
		tokens, age = tokens+float64(edit.Tokens), age+(oldestBase-d.base.at).Seconds()
	}
	for name, v := range map[string][2]float64{"tokens": {tokens, 180}, "seconds of age": {age, 30}, "of the hottest clause": {hits, 0.116}} {
		if mean := v[0] / n; math.Abs(mean/v[1]-1) > 0.05 {
			t.Errorf("an edit has %.3f %s, want %v", mean, name, v[1])
		}
	}
}

func BenchmarkMakingARewrite(b *testing.B) {
	a, doc, home, m := desk()
	for b.Loop() {
		a.encode(a.rewrite(doc, home, m, oldestBase), countedIDs{}, 1)
	}
}
