package node

import "quillmesh.dev/quillmesh/internal/node/memory"

// A loan is memory that one request holds while it makes something far larger than itself.
type loan struct {
	pool  *memory.Pool
	owner string
	held  int
}

// raise takes the whole amount anew, because one piece may be larger than several. After an error nothing is held.
func (l *loan) raise(total int) error {
	l.repay()
	if !l.pool.Take(l.owner, total) {
		<-memory.Collect()
		if !l.pool.Take(l.owner, total) {
			return errNoRoomToRead
		}
	}
	l.held = total
	return nil
}

// wordCopies is how many times over words are in memory, while they are read from a history or are on their way to the log.
const wordCopies = 4

// coverWords raises the loan, if need be, to what so many bytes of words take. It asks for no more than can ever be had.
func (l *loan) coverWords(bytes int) error {
	total := min(wordCopies*bytes, l.pool.Largest())
	if total <= l.held {
		return nil
	}
	return l.raise(total)
}

func (l *loan) repay() {
	if l.held > 0 {
		l.pool.Give(l.owner, l.held)
		l.held = 0
	}
}
