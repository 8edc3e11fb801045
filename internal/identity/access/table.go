package access

import (
	"cmp"
	"slices"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// Table is every rule that a node has heard of. Its zero value is empty, and it is safe for concurrent use.
type Table struct {
	mu sync.RWMutex
	// rules has the last word on each, by document and in order. The walls are under "".
	rules    map[string][]Change
	walls    map[subject][]*Rule // that stand
	lifted   map[subject][]*Rule // walls
	sharesBy map[string]int      // lifted ones too, since they are kept for ever
	shares   int
	wallsBy  map[string]int // their weight, likewise
	proposed *Table         // or nil; it never changes
	settings settings
	bound    *pool.Caps // or nil

	ignoresCase bool // in the IDs of agents' caps
}

// SetProposed replaces the walls, and the ends of shares, that are enforced though they may yet be withdrawn. They are not listed.
func (t *Table) SetProposed(changes []Change) {
	var proposed *Table
	if len(changes) > 0 {
		proposed = new(Table)
	}
	for _, c := range changes {
		proposed.Apply(c)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.proposed = proposed
}

// Apply takes changes in any order.
func (t *Table) Apply(c Change) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rules == nil {
		t.rules, t.walls, t.lifted = map[string][]Change{}, map[subject][]*Rule{}, map[subject][]*Rule{}
		t.sharesBy, t.wallsBy = map[string]int{}, map[string]int{}
	}
	rules := t.rules[c.Doc]
	i, known := slices.BinarySearchFunc(rules, c, func(a, b Change) int { return a.compare(b.Rule) })
	if !known {
		t.rules[c.Doc] = slices.Insert(rules, i, c)
	} else {
		follows := deeper(rules[i].Follows, c.Follows)
		if c.outranks(rules[i]) {
			rules[i] = c
		}
		rules[i].Follows = follows
	}
	if c.Doc == "" {
		t.indexWall(t.rules[""][i])
	}
	switch {
	case c.Lifts && !c.IsClosing():
	case c.Doc == "":
		t.wallsBy[c.By] += c.Weight()
	default:
		t.sharesBy[c.By]++
		t.shares++
	}
}

// Replace puts some changes in the place of all that were applied, in one step.
func (t *Table) Replace(changes []Change) {
	var next Table
	for _, c := range changes {
		next.Apply(c)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rules, t.walls, t.lifted = next.rules, next.walls, next.lifted
	t.sharesBy, t.shares, t.wallsBy = next.sharesBy, next.shares, next.wallsBy
}

// outranks puts a lift above the making. Between two copies of one change, it only chooses which every site shows.
func (c Change) outranks(other Change) bool {
	if c.Lifts != other.Lifts {
		return c.Lifts
	}
	return cmp.Or(c.At.Compare(other.At), cmp.Compare(c.By, other.By)) < 0
}

func (t *Table) indexWall(wall Change) {
	for _, s := range wall.subjects() {
		t.walls[s] = slices.DeleteFunc(t.walls[s], func(r *Rule) bool { return r.ID == wall.ID && r.Equal(wall.Rule) })
		if !wall.Lifts {
			t.walls[s] = append(t.walls[s], &wall.Rule)
		} else {
			t.lifted[s] = append(t.lifted[s], &wall.Rule)
		}
	}
}

// WalledOff returns the documents' names, and the prefixes, that a credential is kept out of.
func (t *Table) WalledOff(g *auth.Grant) Scopes {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.enforcedWalls(g)
}

func (t *Table) enforcedWalls(g *auth.Grant) Scopes {
	if t.proposed == nil {
		return t.walledOff(g)
	}
	return append(t.walledOff(g), t.proposed.walledOff(g)...)
}

func (t *Table) walledOff(g *auth.Grant) (scopes Scopes) {
	if len(t.walls) == 0 {
		return nil
	}
	for _, s := range subjectsOf(g) {
		for _, wall := range t.walls[s] {
			scopes = append(scopes, wall.Docs...)
		}
	}
	return scopes
}

// SharedAs returns the highest role in which a document is shared with a credential, or "". It takes no account of walls.
func (t *Table) SharedAs(g *auth.Grant, doc string) auth.Role {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.sharedAs(g, doc)
}

func (t *Table) sharedAs(g *auth.Grant, doc string) (role auth.Role) {
	for _, share := range t.rules[doc] {
		if levelOf(share.Role) > levelOf(role) && share.isFor(g) && t.stands(share) && !t.proposesToEnd(share.Rule) {
			role = share.Role
		}
	}
	return role
}

// Stands is false of a rule that has been lifted, of a share whose document has been refiled since, and of one that is late.
func (t *Table) Stands(c Change) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.stands(c)
}

func (t *Table) stands(c Change) bool {
	return !c.Lifts && c.Filing == t.settings.filingOf(c.Doc) && !t.settings.isLate(c)
}

func (t *Table) proposesToEnd(share Rule) bool {
	return t.proposed != nil && slices.ContainsFunc(t.proposed.rules[share.Doc], func(c Change) bool { return c.Equal(share) })
}

// shared returns the documents that are shared with a credential. It takes no account of walls.
func (t *Table) shared(g *auth.Grant) (docs []string) {
	for doc := range t.rules {
		if doc != "" && t.sharedAs(g, doc) != "" {
			docs = append(docs, doc)
		}
	}
	return docs
}

// Find returns the last word on each rule that has an ID, among a document's shares or, for "", the walls.
// There is more than one only if sites took different rules under that ID at once.
func (t *Table) Find(doc, id string) (found []Change) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, c := range t.rules[doc] {
		if c.ID == id {
			found = append(found, c)
		}
	}
	return found
}

// Closed reports whether an ID was lifted before any rule had it.
func (t *Table) Closed(doc, id string) bool {
	return slices.ContainsFunc(t.Find(doc, id), func(c Change) bool { return c.IsClosing() })
}

// List returns a page of a document's shares or, for "", of the walls. A page never ends between rules that have one ID.
func (t *Table) List(doc, after string, limit int) (page []Change, next string) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, c := range t.rules[doc] {
		if c.ID <= after || !t.stands(c) {
			continue
		}
		if len(page) >= limit && page[len(page)-1].ID != c.ID {
			return page, page[len(page)-1].ID
		}
		page = append(page, c)
	}
	return page, ""
}

// CountShares says how many shares were ever made, by one name and by all.
func (t *Table) CountShares(name string) (own, all int) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.sharesBy[name], t.shares
}

// WeighWalls adds up the walls that a name has ever raised, and those that it has proposed.
func (t *Table) WeighWalls(name string) int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.proposed == nil {
		return t.wallsBy[name]
	}
	return t.wallsBy[name] + t.proposed.wallsBy[name]
}
