package service

import (
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/wire"
)

// lastDetails are those of the last charge. Most edits of one cycle have the same, and so share their bytes.
type lastDetails struct {
	pool.Details
	encoded wire.Extension
}

// detailsOf gives what a request adds to its row of the ledger. A charge's time and matter are those of its hold, if it has one.
func (s *Service) detailsOf(doc string, request pool.Request) wire.Extension {
	if !s.config.Format.On().Has(wire.ChargeDetails) {
		return ""
	}
	d := pool.Details{For: request.For, Counts: request.Counts}
	if request.Kind == pool.Charge || request.Kind == pool.Reserve || request.Kind == pool.Owe {
		if d.UnixMS = s.stampMS; s.config.RefiledIn != nil {
			d.Matter = s.config.RefiledIn(doc)
		}
	}
	if d != s.lastDetails.Details {
		s.lastDetails = lastDetails{d, d.Extension()}
	}
	return s.lastDetails.encoded
}
