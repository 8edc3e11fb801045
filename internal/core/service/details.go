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
	if drawsAnew(request) {
		d.UnixMS, d.Matter = s.stampMS, s.refiledIn(doc)
	}
	if request.Kind == pool.Owe && s.config.RatesAt != nil {
		d.Rates = s.config.RatesAt(request.Model, d.UnixMS)
	}
	if d != s.lastDetails.Details {
		s.lastDetails = lastDetails{d, d.Extension()}
	}
	return s.lastDetails.encoded
}

// drawsAnew is false of a request that can only change or end a hold or a debt.
func drawsAnew(request pool.Request) bool {
	return request.Kind == pool.Charge || request.Kind == pool.Reserve || request.Kind == pool.Owe
}

func (s *Service) refiledIn(doc string) string {
	if s.config.RefiledIn == nil {
		return ""
	}
	return s.config.RefiledIn(doc)
}
