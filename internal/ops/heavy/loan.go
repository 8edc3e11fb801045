package heavy

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// A Loan is memory that one request holds while it makes something far larger than itself.
type Loan struct {
	pool  *memory.Pool
	owner string
	held  int
}

// Loan begins a loan of nothing, from the memory for answers. The caller must Repay it.
func (h *Work) Loan(owner string) Loan { return Loan{pool: h.node.Answers(), owner: owner} }

// Held is the bytes on loan.
func (l *Loan) Held() int { return l.held }

// Raise takes the whole amount anew, because one piece may be larger than several. After an error nothing is held.
func (l *Loan) Raise(total int) error {
	l.Repay()
	if !l.pool.Take(l.owner, total) {
		<-memory.Collect()
		if !l.pool.Take(l.owner, total) {
			return node.ErrNoRoomToRead
		}
	}
	l.held = total
	return nil
}

// wordCopies is how many times over words are in memory, while they are read from a history or are on their way to the log.
const wordCopies = 4

// CoverWords raises the loan, if need be, to what so many bytes of words take. It asks for no more than can ever be had.
func (l *Loan) CoverWords(bytes int) error {
	total := min(wordCopies*bytes, l.pool.Largest())
	if total <= l.held {
		return nil
	}
	return l.Raise(total)
}

func (l *Loan) Repay() {
	if l.held > 0 {
		l.pool.Give(l.owner, l.held)
		l.held = 0
	}
}
