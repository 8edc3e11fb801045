package api

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"quillmesh.dev/quillmesh/internal/identity/access"
)

// heldPolicy confirms no change until it is released.
type heldPolicy struct {
	fakeList
	underWay chan access.Change
	released chan struct{}
}

func (p heldPolicy) Change(_ context.Context, c access.Change) error {
	p.underWay <- c
	<-p.released
	return nil
}

// The links carry no edit while a node takes a wall in, so a bystander waits for all that are under way.
func TestOnlyAFewLargeWallsAreUnderWayAtOnce(t *testing.T) {
	const sent, most = 64, 6
	var names []string
	for i := range 1000 {
		names = append(names, fmt.Sprintf(`"name%d"`, i))
	}
	body := `{"docs":["merger"],"names":[` + strings.Join(names, ",") + `]}`
	synctest.Test(t, func(t *testing.T) {
		s := newServer(t.Context(), newFakeNode(), Options{})
		stuck := heldPolicy{s.policy.(fakeList), make(chan access.Change, sent), make(chan struct{})}
		s.policy = stuck
		var flood sync.WaitGroup
		for i := range sent {
			flood.Go(func() {
				url := fmt.Sprint("http://localhost/v1/admin/walls/w", i)
				s.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("PUT", url, strings.NewReader(body)))
			})
		}
		synctest.Wait()
		if underWay := len(stuck.underWay); underWay == 0 || underWay > most {
			t.Errorf("of %d walls with 1,000 names, %d are under way at once", sent, underWay)
		}
		close(stuck.released)
		flood.Wait()
	})
}
