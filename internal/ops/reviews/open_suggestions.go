package reviews

import (
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/ops/docs"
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

func (open *openSuggestions) admit(edit *docs.Edit, mode review.Mode, t *text.Frozen) error {
	count := open.countOf(edit.Doc)
	count.once.Do(func() { count.Counts = review.FrozenTextOf(t, t.Version()).CountOpen() })

	open.mu.Lock()
	defer open.mu.Unlock()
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

func (open *openSuggestions) countOf(doc string) *openCount {
	open.mu.Lock()
	defer open.mu.Unlock()
	if time.Since(open.since) > time.Second {
		open.since, open.byDoc = time.Now(), map[string]*openCount{}
	}
	if open.byDoc[doc] == nil {
		open.byDoc[doc] = new(openCount)
	}
	return open.byDoc[doc]
}

// Admit counts a new suggestion against the bounds on those that wait in its document.
func (o *Ops) Admit(edit *docs.Edit, mode review.Mode, t *text.Frozen) error {
	return o.openSuggestions.admit(edit, mode, t)
}
