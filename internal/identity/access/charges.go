package access

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// toAccount is what it takes to know what a document has cost.
var toAccount = Need{Roles: auth.Roles, Administers: true}

// Outsider may read every document that is in no restricted matter.
var Outsider = &auth.Grant{Role: auth.Reader, Docs: Everything.Docs}

// HidesCharge reports whether what was charged to a document, while it was in a matter, must be under no name at all
// in what a credential's holder is shown: not even its agent's, its model's or that of the person whom it was for.
// Either may be "". A nil grant sees all.
func (t *Table) HidesCharge(g *auth.Grant, doc, matter string) bool {
	if g == nil {
		return false
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	walls := t.enforcedWalls(g)
	if t.decide(g, toAccount, doc, walls) != Allowed {
		return true
	}
	for f := range t.settings.filingsOf(doc) {
		if f.matter == matter { // Whoever has a document is told its matter.
			return false
		}
	}
	return matter != "" && (!t.seesMatter(g, matter) || len(walls) > 0 && walls.Cover(filing{doc, matter, true}.name()))
}

// SeesEveryCharge reports whether HidesCharge is false of every document and matter. It takes time by the matters.
func (t *Table) SeesEveryCharge(g *auth.Grant) bool {
	if g == nil {
		return true
	}
	need := toAccount
	need.EveryDoc = true
	return t.Decide(g, need, "") == Allowed && (g.Role == auth.Administrator || len(t.ClosedTo(g).Docs) == 0)
}

// WallsOffPartOf reports whether a wall keeps a credential's holder from some name or document in a matter.
func (t *Table) WallsOffPartOf(g *auth.Grant, matter string) bool {
	t.mu.RLock()
	walls := t.enforcedWalls(g)
	t.mu.RUnlock()
	isWithin := func(scope string) bool { return strings.HasPrefix(scope, matter+".") }
	return len(walls) > 0 && (walls.Cover(matter+".") || slices.ContainsFunc(walls, isWithin) || slices.ContainsFunc(t.DocsFiledIn(matter), walls.Cover))
}
