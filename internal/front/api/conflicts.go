package api

import (
	"strconv"

	"quillmesh.dev/quillmesh/internal/node"
)

type conflictsAnswer struct {
	reviewPage
	Conflicts []node.Conflict `json:"conflicts"`
}

// conflicts' place in its list is an offset, so that a page need not work out the conflicts before it.
func (s *server) conflicts(c *call) error {
	listing, err := c.reviewListing()
	if err != nil {
		return err
	}
	listing.Range.From = max(listing.Range.From, listing.Skip)
	found, err := s.node.Conflicts(c.r.Context(), listing)
	if err == nil {
		err = c.chargeAnswer(found.Bytes)
	}
	if err != nil {
		return err
	}
	page := pageOf(listing, found.ReviewPage, 0)
	if found.More {
		page.Next = found.Version + "." + strconv.Itoa(found.List[len(found.List)-1].To+1)
	}
	return c.reply(conflictsAnswer{page, found.List})
}
