package watch

import (
	"context"
	"testing"

	"quillmesh.dev/quillmesh/internal/node/feed"
)

// The source has no node, so it would panic if it asked a second time.
func TestAnAnswerThatComesAfterABeatIsNotThrownAway(t *testing.T) {
	from, isCancelled := feed.Position{Version: "v1"}, false
	a := &asking{from: from, cancel: func() { isCancelled = true }, answered: make(chan struct{})}
	s := &source{doc: "lease", asking: a}
	beat, end := context.WithCancel(t.Context())
	end()
	if _, err := s.Pull(beat, from); err == nil || isCancelled {
		t.Fatalf("at the beat the pull gives %v, and its question is cancelled: %v", err, isCancelled)
	}
	a.update = update{Head: feed.Position{Version: "v2"}}
	close(a.answered)
	if u, err := s.Pull(t.Context(), from); err != nil || u.Head.Version != "v2" || s.asking != nil {
		t.Errorf("the next pull gives %+v, %v", u, err)
	}
}
