package access

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// Need is what an action asks of whoever takes it.
type Need struct {
	Roles       []auth.Role
	EveryDoc    bool // the action names or affects documents beyond any narrower scope
	OwnScope    bool // a share or a place on a team is not enough
	ChangesText bool // so it is not for someone who may only suggest
	Administers bool // it shows and writes no text, so a restriction does not keep an administrator from it
}

// OnlyReads reports whether a reader may take the action.
func (n Need) OnlyReads() bool { return slices.Contains(n.Roles, auth.Reader) }

// onlyAdministers is for the actions that no share allows.
func (n Need) onlyAdministers() bool { return slices.Equal(n.Roles, []auth.Role{auth.Administrator}) }

// A Verdict allows an action, or gives the first reason against it.
type Verdict int

const (
	Allowed        Verdict = iota
	WrongRole              // the credential's role is not one of the need's
	OnlySuggests           // the action changes the text
	NotEveryDoc            // the action is about every document, and the credential's scope is narrower
	WalledFromSome         // the action is about every document, and a wall hides some
	OutOfReach             // a wall or a restriction hides the document, or nothing gives it. The caller is not told which.
)

// Decide says whether a credential's holder may take an action on a document or, for "", on no one document.
// Walls that are only proposed count too.
func (t *Table) Decide(g *auth.Grant, need Need, doc string) Verdict {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.decide(g, need, doc, t.enforcedWalls(g))
}

// decide is the one place that weighs roles, walls, restrictions, scopes, teams and shares. A wall beats all else.
func (t *Table) decide(g *auth.Grant, need Need, doc string, walls Scopes) Verdict {
	reads := need.OnlyReads()
	switch {
	case !slices.Contains(need.Roles, g.Role):
		return WrongRole
	case need.ChangesText && g.SuggestOnly:
		return OnlySuggests
	case need.EveryDoc && !Scopes(g.Docs).coverAll() && !(reads && Scopes(g.Reads).coverAll()):
		return NotEveryDoc
	case need.EveryDoc && len(walls) > 0:
		return WalledFromSome
	case doc == "":
		return Allowed
	case walls.Cover(doc):
		return OutOfReach
	}
	given := mayEdit
	for f := range t.settings.filingsOf(doc) {
		given = min(given, t.levelIn(f, g, need, walls))
	}
	switch {
	case given == noAccess, given == mayRead && !reads:
		return OutOfReach
	case given == maySuggest && need.ChangesText:
		return OnlySuggests
	}
	return Allowed
}

// levelIn is the most that a scope, the team or a share gives. In a restricted matter nobody has more than the team gives.
func (t *Table) levelIn(f filing, g *auth.Grant, need Need, walls Scopes) (given level) {
	if len(walls) > 0 && f.isRefiled && walls.Cover(f.name()) {
		return noAccess
	}
	values := t.settings.valuesOf(f.matter)
	team := teamLevel(values, g.Name, g.Groups)
	if f.isIn(g.Reads) {
		given = mayRead
	}
	if f.isIn(g.Docs) {
		given = mayEdit
	} else if !need.OwnScope && !need.onlyAdministers() {
		given = max(given, team, levelOf(t.sharedAs(g, f.doc)))
	}
	if isRestricted(values) && !(need.Administers && g.Role == auth.Administrator) {
		return min(given, team)
	}
	return given
}

// SeesMatter reports whether a credential's holder may know of a matter, and read its settings.
func (t *Table) SeesMatter(g *auth.Grant, id string) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.seesMatter(g, id)
}

// seesMatter asks about the start of every name in the matter, and about each scope that gives only a part of it.
func (t *Table) seesMatter(g *auth.Grant, id string) bool {
	start, walls := id+".", t.enforcedWalls(g)
	sees := func(name string) bool {
		f := filing{doc: strings.TrimSuffix(name, "*"), matter: id}
		return strings.HasPrefix(name, start) && !walls.Cover(f.doc) && t.levelIn(f, g, Need{Administers: true}, nil) != noAccess
	}
	return sees(start) || slices.ContainsFunc(g.Docs, sees) || slices.ContainsFunc(g.Reads, sees)
}

// Bars reports whether a wall, a matter's change, a refiling or the end of a share now keeps a caller from a change that Decide once allowed.
// For "", which stands for all documents, any wall does. Walls that are only proposed do not count.
func (t *Table) Bars(c *Caller, doc string) bool {
	// A credential's role and scope never change, so the grant has just enough of them to pass again.
	g := auth.Grant{Name: c.Name, Role: auth.Editor, Docs: c.Docs, Groups: c.Groups}
	if c.Administers {
		g.Role = auth.Administrator
	}
	need := Need{Roles: changers, EveryDoc: doc == "", ChangesText: !c.OnlySuggests, Administers: c.Administers}
	if doc == "" {
		g.Docs = Everything.Docs
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.decide(&g, need, doc, t.walledOff(&g)) != Allowed
}

var changers = []auth.Role{auth.Editor, auth.Administrator}

// Readable gives the documents that Decide lets a credential's holder read, in a form that a list or another node can use.
// It may also have some that are in restricted matters, which could be too many to name. So ask Decide about each.
func (t *Table) Readable(g *auth.Grant) Reach {
	t.mu.RLock()
	defer t.mu.RUnlock()
	r := Reach{Docs: slices.Concat(g.Docs, g.Reads, t.shared(g)), Except: t.enforcedWalls(g)}
	if r.Docs.coverAll() {
		return r
	}
	for _, matter := range t.settings.teamsOf(g.Name, g.Groups) {
		r.Docs = append(r.Docs, matter+".*")
	}
	for doc := range t.settings.filings {
		if t.decide(g, Need{Roles: auth.Roles, Administers: true}, doc, r.Except) == Allowed {
			r.Docs = append(r.Docs, doc)
		}
	}
	return r
}
