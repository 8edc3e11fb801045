package access

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// Need is what an action asks of whoever takes it.
type Need struct {
	Roles       []auth.Role
	EveryDoc    bool // the action names or affects documents beyond any narrower scope
	OwnScope    bool // a share is not enough
	ChangesText bool // so it is not for someone who may only suggest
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
	OutOfReach             // a wall hides the document, or no scope or share gives it. The caller is not told which.
)

// Decide says whether a credential's holder may take an action on a document or, for "", on no one document.
// Walls that are only proposed count too.
func (t *Table) Decide(g *auth.Grant, need Need, doc string) Verdict {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.decide(g, need, doc, t.enforcedWalls(g))
}

// decide is the one place that weighs roles, walls, scopes and shares. A wall beats all else.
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
	case Scopes(g.Docs).Cover(doc), reads && Scopes(g.Reads).Cover(doc):
		return Allowed
	case need.OwnScope, need.onlyAdministers():
		return OutOfReach
	}
	if shared := t.sharedAs(g, doc); shared == auth.Editor || shared == auth.Reader && reads {
		return Allowed
	}
	return OutOfReach
}

// Bars reports whether a wall, or the end of a share, now keeps a caller from a change that Decide once allowed.
// For "", which stands for all documents, any wall does. Walls that are only proposed do not count.
func (t *Table) Bars(c *Caller, doc string) bool {
	// A credential's role and scope never change, so the grant has just enough of them to pass again.
	g := auth.Grant{Name: c.Name, Role: auth.Editor, Docs: c.Docs, Groups: c.Groups}
	if doc == "" {
		g.Docs = Everything.Docs
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.decide(&g, Need{Roles: editors, EveryDoc: doc == ""}, doc, t.walledOff(&g)) != Allowed
}

var editors = []auth.Role{auth.Editor}

// Readable gives the documents that Decide lets a credential's holder read, in a form that a list or another node can use.
func (t *Table) Readable(g *auth.Grant) Reach {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return Reach{Docs: slices.Concat(g.Docs, g.Reads, t.shared(g)), Except: t.enforcedWalls(g)}
}
