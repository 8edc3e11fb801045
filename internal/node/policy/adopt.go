package policy

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/latest"
)

// This file ends a dispute between two lineages (lineage.go), in one of two ways. Both need the other side's whole list.

type purpose int

const (
	toAdopt purpose = iota // its lineage has the better claim
	toMerge                // neither has
)

// wantedList is a lineage whose whole list is asked for, in every comparison after a time.
type wantedList struct {
	restores []string
	purpose  purpose
	since    time.Duration // as in a round
}

func (l *List) want(theirs *lineage, p purpose) {
	if w := l.wanted; w == nil || w.purpose != p || !slices.Equal(w.restores, theirs.restores) {
		l.wanted = &wantedList{theirs.restores, p, time.Since(l.opened)}
		signal(l.toCompare)
	}
}

func (r record) isShareOrLift() bool { return r.subject.rule != "" && !r.shutsOut }

// mayLetIn reports whether a record can let someone in, or change which records do.
// All others are safe to take from any list.
func (r record) mayLetIn() bool {
	return r.isShareOrLift() || r.setting != nil || r.cutoff != nil || r.restore != "" || len(r.confirms) > 0
}

// takeFrom takes what it may of the records in a peer's answer, and reports whether it has held any back.
// The caller holds the lock.
func (l *List) takeFrom(a answer, records []record) (isHeld bool) {
	if l.isKin(a) {
		l.add(records...)
		return false
	}
	l.add(slices.DeleteFunc(slices.Clone(records), record.mayLetIn)...)
	w := l.wanted
	switch {
	case w == nil || a.isPartial || a.asked <= w.since || !slices.Equal(w.restores, a.lineage.restores):
		return true
	case w.purpose == toMerge:
		defer l.countGivenUp(records)()
		l.merge(a.lineage, records)
	case a.lineage.complete: // Until then it may lack the record of a restore that is to close the cluster.
		defer l.countGivenUp(records)()
		l.adopt(records)
	default:
		return true
	}
	l.wanted = nil
	return false
}

// adopt puts another list's shares, lifts, settings, cutoffs and restores in the place of this one's. What shuts out stays.
// So do matters and filings that can only restrict, if the whole cluster is being restored: this disk's text may be the newest, and then it wins.
func (l *List) adopt(theirs []record) {
	next, added := newList(Config{}), []record(nil)
	for _, r := range theirs {
		if !r.spent() && next.take(r) && !l.records.has(r) {
			l.noteUnsaved(r)
			added = append(added, r)
		}
	}
	givenUp := 0
	for r := range l.records.all {
		if !r.mayLetIn() {
			next.take(r)
		} else if !next.records.has(r) {
			delete(l.unsaved, r.digest)
			l.undeleted, givenUp = append(l.undeleted, r), givenUp+1
		}
	}
	isRestoring := l.origin != inUse && l.origin != blank || len(next.UnconfirmedRestores()) > 0
	for checksum := range l.records.settings.all {
		if !next.records.settings.has(checksum) && !(isRestoring && l.passOnIfOnlyRestricts(checksum, next)) {
			delete(l.unsavedSettings, checksum)
			l.undeleted, givenUp = append(l.undeleted, record{setting: new(access.SettingChange), digest: settingDigest(checksum)}), givenUp+1
		}
	}
	if givenUp > 0 {
		slog.Warn("this disk is from before a restore, or from one that was given up: "+
			"its shares, matters, filings and liftings of walls give way to the cluster's", "records", givenUp)
	}
	l.records, l.cutoffs, l.revokedBy, l.growth = next.records, next.cutoffs, next.revokedBy, nil
	l.restores.isConfirmed = next.restores.isConfirmed
	l.restores.unconfirmed.Store(next.restores.unconfirmed.Load())
	l.adoptedAt = time.Since(l.opened) // What earlier comparisons brought, or will bring, goes by the old records.
	clear(l.answers)
	l.gate.forgetCovered()
	l.applyAfresh()
	l.enforce()
	l.announce(added)
	l.decide()
	l.wake()
	signal(l.toSave)
}

// passOnIfOnlyRestricts gives the next list a matter or a filing that stands here, if that list's restore makes it void.
func (l *List) passOnIfOnlyRestricts(checksum uint64, next *List) bool {
	r, err := l.readSetting(checksum, l.unsavedSettings[checksum])
	if err != nil || r.setting.Kind != access.OfMatter && r.setting.Kind != access.OfFiling {
		return false
	}
	stands := slices.ContainsFunc(l.access.Standing(r.setting.Key), func(c latest.Change) bool { return c.ID == r.setting.ID })
	voids := func(b *bar) bool { return b.restore != "" && !next.cutoffs.keeps(b, r.act()) }
	return stands && slices.ContainsFunc(next.cutoffs.against(r), voids) && next.take(r)
}

// merge is for a list whose claim is as good as this one's. If either has been used since they parted,
// only an administrator can say what should be in force. So they merge as a new restore,
// which closes the cluster and keeps only what both had in force.
func (l *List) merge(theirs *lineage, records []record) {
	own := l.lineage()
	if includes(own.restores, theirs.used) && includes(theirs.restores, own.used) {
		l.add(records...)
		return
	}
	other := newList(Config{})
	for _, r := range records {
		other.take(r)
	}
	// It must follow all that either list has, whatever the clocks said. Nodes that merge the same two lineages
	// make the same record, or each would begin a lineage of its own, and those would have to be merged in turn.
	both := slices.Compact(slices.Sorted(slices.Values(slices.Concat(own.restores, theirs.restores))))
	sum := sha256.Sum256([]byte(strings.Join(both, " ")))
	id := fmt.Sprintf("%s+%x", max(l.cutoffs.last(), other.cutoffs.last()), sum[:4])
	restore, _ := encodeRecord(content{Restore: id})
	common, inForceThere := l.cutoffs.following(restore), other.cutoffs.following(restore).Keeps
	common.Keeps = slices.DeleteFunc(common.Keeps, func(checksum uint64) bool {
		_, found := slices.BinarySearch(inForceThere, checksum)
		return !found
	})
	cutoff, _ := encodeRecord(content{Cutoff: common})
	l.add(append([]record{restore, cutoff}, records...)...)
	slog.Warn("two sites' disks are from different restores, and nothing shows which goes on: " +
		"only the shares and liftings of walls that both had stay in force. " +
		"With security on, only administrators get in until one runs `quillmesh reopen`")
}

func includes(all, some []string) bool {
	return !slices.ContainsFunc(some, func(id string) bool { return !slices.Contains(all, id) })
}
