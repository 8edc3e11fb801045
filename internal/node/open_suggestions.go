package node

import (
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	maxOpenByAuthor = 5000
	maxOpen         = 50_000
)

var (
	errManyByAuthor = problem.New(problem.TooLarge, "this author has %d suggestions waiting in this document: have a person decide some first", maxOpenByAuthor)
	errManyOpen     = problem.New(problem.TooLarge, "this document has %d suggestions waiting: have a person decide some first", maxOpen)
)

// openSuggestions bounds the suggestions that wait in each document. Counting them takes a look at each, so a count serves for a second.
// Within that second, each site adds only its own.
type openSuggestions struct {
	mu    sync.Mutex
	since time.Time
	byDoc map[string]*openCount
}

type openCount struct {
	once sync.Once
	review.Counts
}

func (o *openSuggestions) admit(edit *Edit, mode review.Mode, t *text.Frozen) error {
	count := o.countOf(edit.Doc)
	count.once.Do(func() { count.Counts = review.FrozenTextOf(t, t.Version()).CountOpen() })

	o.mu.Lock()
	defer o.mu.Unlock()
	switch author := edit.Author.Name; {
	case count.All >= maxOpen:
		return errManyOpen
	case author != "" && count.ByAuthor[author] >= maxOpenByAuthor:
		return errManyByAuthor
	case mode == review.Suggest: // The others are decided within moments, unless the deciding site is lost.
		count.All++
		count.ByAuthor[author]++
	}
	return nil
}

func (o *openSuggestions) countOf(doc string) *openCount {
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.since) > time.Second {
		o.since, o.byDoc = time.Now(), map[string]*openCount{}
	}
	if o.byDoc[doc] == nil {
		o.byDoc[doc] = new(openCount)
	}
	return o.byDoc[doc]
}
