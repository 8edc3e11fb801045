package service

import (
	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Create makes an empty document, unless it exists.
type Create struct {
	Doc string
	By  string // a credential's name. With none, it may take all of the shard's places.
}

var (
	errTooMany        = problem.New(problem.TooLarge, "this name falls in a shard that already holds as many documents as it can: choose another name")
	errCreatedTooMany = problem.New(problem.TooLarge, "this name falls in a shard whose last places are kept for those who have created fewer documents than this client: "+
		"choose another name, or have an administrator erase some")
)

func (create *Create) try(s *Service, c *call) *problem.Error {
	if d := s.state.Docs.Get(create.Doc); d != nil {
		if s.mayMissErasure(c) {
			return s.awaitNews(c, errUnsure)
		}
		return s.answer(c, Answer{Version: s.versionOf(d, d.Show()), Duplicate: true})
	}
	if s.state.Docs.Erased(create.Doc) {
		return s.refuse(c, errErased)
	}
	if why, wait := s.config.Log.Unwritable(); why != nil {
		return s.awaitWritable(c, why, wait)
	}
	if why := s.checkDisk(c, create.By); why != nil {
		return s.refuse(c, why)
	}
	if why := s.checkPlace(create.By); why != nil {
		return s.refuseOnceFresh(c, why)
	}
	s.countPlace(create.By)
	s.config.Resources.CountWrite(create.By, len(create.Doc))
	s.log(c, &entry.Entry{Kind: entry.Create, Doc: create.Doc})
	return nil
}

// keptPerCreated is so large because each site counts for itself. A name that has been stopped at one gets only a ninth of the rest at the next.
const keptPerCreated = 8

// checkPlace says why a name may not add a document to the shard, if it may not.
// For each that it has lately created, it must leave some places to the others, up to a quarter of them all.
func (s *Service) checkPlace(creator string) *problem.Error {
	places := int64(s.config.Resources.MaxDocuments())
	usage, stock, free := &s.config.Resources.Usage, capacity.PlacesIn(s.config.Shard), places-int64(s.state.PlacesTaken())
	usage.Fade(stock, places/4-free, s.now())
	switch created := usage.Of(stock, creator); {
	case free <= 0:
		return errTooMany
	case free <= min(keptPerCreated*created, places/4):
		return errCreatedTooMany
	}
	return nil
}

func (s *Service) countPlace(creator string) {
	if creator != "" {
		s.config.Resources.Usage.Add(capacity.PlacesIn(s.config.Shard), creator, 1)
	}
}
