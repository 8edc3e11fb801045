package replication

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
)

const (
	// A push is a burst if its entries are no longer than shortEntry in the mean.
	shortEntry = 2 << 10
	// pieceBytes of entries end a piece of a burst.
	pieceBytes = BulkBytes / 4
)

// Pieces yields the messages that are to carry an update from Next. As a rule that is the update itself.
//
// After a long cycle, a busy shard's new entries can add up to a large message, though each is short. That would go by
// connections that may have to be opened first, and every later entry would wait for it. So such a burst is cut up, and goes
// the way that it would have gone after several short cycles. To its receiver, a piece is an update whose neighbours are late.
func (s *Sender) Pieces(u Update) iter.Seq[Update] {
	return func(yield func(Update) bool) {
		if !s.isBurst(&u) {
			yield(u)
			return
		}
		for rest := u.Runs[0]; len(rest.Entries) > 0; {
			n := 0
			for bytes := 0; n < len(rest.Entries) && bytes < pieceBytes; n++ {
				bytes += len(rest.Entries[n])
			}
			u.Runs = []shardlog.Run{{Site: rest.Site, After: rest.After, Entries: rest.Entries[:n:n]}}
			if !yield(u) {
				return
			}
			rest.After, rest.Entries = rest.After+uint64(n), rest.Entries[n:]
		}
	}
}

// isBurst is false of relayed entries, and of more than a fetch would bring. Those are backlogs, which must not fill a narrow line.
func (s *Sender) isBurst(u *Update) bool {
	if len(u.Runs) != 1 || u.Runs[0].Site != s.config.Site {
		return false
	}
	size := u.Size()
	return size >= BulkBytes-pieceBytes && size <= min(shortEntry*len(u.Runs[0].Entries), s.config.FetchBytes)
}
