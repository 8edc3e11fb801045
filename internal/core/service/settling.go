package service

import "time"

// A replica that has come from another node settles in while it serves: it copies what it lacks, and warms its texts.
// Meanwhile a request that can go to another site does so, if it would wait here.

// firstRush is how long after a move the clients of a shard's documents have all come.
const firstRush = 5 * time.Second

// IsSettlingIn reports whether requests should be put behind a prompt Barrier.
func (s *Service) IsSettlingIn() bool {
	return s.config.HasMoved && (!s.serving || s.now().Sub(s.servingAt) < firstRush || !s.state.Complete() || s.state.Docs.IsWarming())
}

// hurry is for a document that is asked for by one who can also ask elsewhere.
func (s *Service) hurry(name string) {
	if s.IsSettlingIn() && (s.serving || s.state.Docs.HasGap(name)) { // Before that, a snapshot may be about to replace any other.
		s.state.Docs.Warm(name)
	} else {
		s.state.Docs.Hurry(name)
	}
}
