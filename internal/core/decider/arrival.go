package decider

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// arrival is an edit whose requests must wait until the text has every edit that was acknowledged before they were sent.
type arrival struct {
	firstPin text.PinID
	dueAt    *mesh.Vector // a version that has those, once one is known
}

// Arrive holds back the requests of an edit that has just been applied. The caller must give release a version that they may be decided on.
func (p *Pipeline) Arrive(key uint64) (release func(version mesh.Vector)) {
	a := &arrival{firstPin: text.PinIDOf(key, 0)}
	p.arrivals = append(p.arrivals, a)
	return func(version mesh.Vector) { a.dueAt = &version }
}

// Follow has it decide nothing on a text that lacks a version.
func (p *Pipeline) Follow(version mesh.Vector) { p.since = p.since.Join(version) }

// Since is the least version of the text that Decide may be given. It goes by the oldest release, or a text that always lags would never do.
func (p *Pipeline) Since() mesh.Vector {
	if i := slices.IndexFunc(p.arrivals, (*arrival).isReleased); i >= 0 {
		return p.since.Join(*p.arrivals[i].dueAt)
	}
	return p.since
}

func (a *arrival) isReleased() bool { return a.dueAt != nil }

func (p *Pipeline) forgetDue(version mesh.Vector) {
	p.arrivals = slices.DeleteFunc(p.arrivals, func(a *arrival) bool { return a.isReleased() && version.Includes(*a.dueAt) })
}

func (p *Pipeline) holdsBack(request text.PinID) bool {
	return slices.ContainsFunc(p.arrivals, func(a *arrival) bool { return request.IsOfEdit(a.firstPin) })
}
