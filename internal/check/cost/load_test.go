//go:build !race

package cost

import (
	"fmt"
	"math/rand/v2"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
)

const (
	clauses   = 3000
	perSecond = 2000
)

// A load is Peak's mix of edits. It depends on nothing that the code under test does, so every build gets the same work.
type load struct {
	words prose.Writer
	zipf  *rand.Zipf
	order []int // of the clauses, hottest first
	made  int
}

type edit struct {
	site   mesh.Site
	id     string
	author text.Author
	age    int // how many edits have been made since its writer read the text
	tokens int64
	patch  text.Patch
}

func newLoad() (l *load, contract string) {
	words := prose.New(1)
	// The last clauses are left alone, so that every place exists however the text shrinks.
	const edited = clauses * 9 / 10
	l = &load{words: words, zipf: rand.NewZipf(words.Rand, 1.01, 1, edited-1), order: words.Perm(edited)}
	return l, string(words.AppendWords(nil, clauses*prose.ClauseLength))
}

// next makes so many edits: seven in ten are an agent's rewrite on an old base, and the rest are keystrokes.
func (l *load) next(count int) (edits []edit) {
	r := l.words
	for range count {
		writer, age, deleted, inserted := r.IntN(150), perSecond/5, 0, 1
		if r.IntN(10) < 7 {
			writer, age, deleted, inserted = 150+r.IntN(400), r.IntN(10*perSecond), 5+r.IntN(56), 5+r.IntN(56)
		} else if r.IntN(5) == 0 {
			deleted, inserted = 1, 0
		}
		l.made++
		e := edit{site: mesh.Site(writer % mesh.Sites), author: text.Author{Name: fmt.Sprint("writer-", writer), Agent: writer >= 150}, age: age}
		e.id = fmt.Sprint(e.author.Name, ":", l.made)
		e.patch = text.Patch{At: l.order[l.zipf.Uint64()]*prose.ClauseLength + r.IntN(prose.ClauseLength), Delete: deleted, Insert: string(r.AppendWords(nil, inserted))}
		if e.author.Agent {
			e.tokens = int64(1 + inserted/4)
		}
		edits = append(edits, e)
	}
	return edits
}

// before returns the version that is so many before the newest, or else the oldest.
func before[V any](versions []V, age int) V { return versions[max(0, len(versions)-1-age)] }
