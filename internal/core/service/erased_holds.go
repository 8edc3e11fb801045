package service

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/problem"
)

// ErasedWithHolds asks which erased documents still have holds. It looks at one hold of each document, whose name begins the hold's ID.
type ErasedWithHolds struct{}

func (*ErasedWithHolds) documents() []string { return nil }

func (*ErasedWithHolds) try(s *Service, c *call) *problem.Error {
	var answer Answer
	holds := s.state.Account.Holds(s.PoolInputs())
	for after, more := "", true; more; {
		more = false
		for hold := range holds.After(after) {
			doc, _, _ := strings.Cut(hold.ID, "\n")
			if s.state.Docs.Erased(doc) {
				answer.Erased = append(answer.Erased, doc)
			}
			after, more = doc+"\n\xff", true
			break
		}
	}
	return s.answer(c, answer)
}
