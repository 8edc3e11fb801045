package policy

import (
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
)

// The end of a dispute between lineages (adopt.go) may drop shares and lifts that an administrator counts on.
// This file counts them, for as long as the cluster is closed. It has no say in which records are in force.

// GivenUp is how many shares, and liftings of walls, were dropped because the disks were from different restores.
type GivenUp struct {
	Shares int `json:"shares"`
	Lifts  int `json:"lifts"`
	// Settings counts the changes of matters and filings that not all the disks had. They stay, but only restrict.
	Settings int `json:"settings,omitzero"`
}

// max stands in for a sum, since several nodes, or several disputes, may count the same records.
func (g GivenUp) max(h GivenUp) GivenUp {
	return GivenUp{Shares: max(g.Shares, h.Shares), Lifts: max(g.Lifts, h.Lifts)}
}

// givenUpNote is what this list's disputes have dropped, and the restores that then kept the cluster closed.
type givenUpNote struct {
	GivenUp
	Restores []string `json:"restores"`
}

var keyGivenUp = []byte("n/policy-given-up")

func (l *List) loadGivenUp() error {
	row, err := l.config.Disk.Get(keyGivenUp)
	if row == nil {
		return err
	}
	return json.Unmarshal(row, &l.givenUp)
}

func (l *List) isUnconfirmed(restore string) bool {
	return slices.Contains(l.UnconfirmedRestores(), restore)
}

// stoodBeforeClosing is also true of a record that only an unconfirmed restore makes void,
// since news of that restore can come before the dispute ends.
func (l *List) stoodBeforeClosing(a *act) bool {
	c := &l.cutoffs
	voids := func(b *bar) bool { return !l.isUnconfirmed(b.restore) && !c.keeps(b, a) }
	return !c.void[a.checksum] || !slices.ContainsFunc(c.againstAct(a), voids)
}

// ownGivenUp is zero once the cluster has been reopened. The caller holds the lock.
func (l *List) ownGivenUp() GivenUp {
	if slices.ContainsFunc(l.givenUp.Restores, l.isUnconfirmed) {
		return l.givenUp.GivenUp
	}
	return GivenUp{}
}

// countGivenUp takes the other side's records before a dispute ends. Call finish once it has ended.
// The caller holds the lock.
func (l *List) countGivenUp(theirs []record) (finish func()) {
	other := newList(Config{})
	for _, r := range theirs {
		other.take(r)
	}
	earlier, before := l.ownGivenUp(), map[digest]record{}
	for _, side := range []*List{l, other} {
		for r := range side.records.all {
			if r.isShareOrLift() && side.stoodBeforeClosing(r.act()) {
				before[r.digest] = r
			}
		}
	}
	return func() {
		for r := range l.inForce {
			delete(before, r.digest)
		}
		var dropped GivenUp
		for _, r := range before {
			// Only the log names them, since anyone may ask for the status.
			if rule := r.change(); r.lifts {
				dropped.Lifts++
				slog.Warn("given up after a restore: the lifting of a wall", "id", rule.ID, "docs", rule.Docs, "names", rule.Names, "groups", rule.Groups)
			} else {
				dropped.Shares++
				slog.Warn("given up after a restore: a share", "id", rule.ID, "doc", rule.Doc, "role", rule.Role, "names", rule.Names, "groups", rule.Groups)
			}
		}
		l.givenUp = givenUpNote{dropped.max(earlier), l.UnconfirmedRestores()}
		l.unsavedGivenUp = new(l.givenUp)
		signal(l.toSave)
	}
}

// GivenUp is for the restores that are still to be confirmed, as far as this node and those that have answered it know.
func (l *List) GivenUp() GivenUp {
	l.mu.Lock()
	defer l.mu.Unlock()
	most := l.ownGivenUp()
	for _, a := range l.answers {
		if a.lineage != nil && !a.isHeld {
			most = most.max(a.lineage.givenUp)
		}
	}
	if len(l.UnconfirmedRestores()) > 0 && len(l.cutoffs.void) > 0 {
		for a := range eachAct(slices.Collect(maps.Values(l.cutoffs.settingsBy))) {
			if l.cutoffs.void[a.checksum] && l.stoodBeforeClosing(a) {
				most.Settings++
			}
		}
	}
	return most
}
