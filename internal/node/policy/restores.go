package policy

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A restore of the whole cluster loses the revocations and walls that came after the backup, and nothing that is left can tell which.
// So a list becomes complete only from lists that have stayed in use, or else together with a record of the restore.
// That record spreads like any other, and stands until an administrator's confirmation names it.
// Its cutoff voids the shares, and the lifting of walls, that the restore gave up, should a disk from that time bring them back.

// origin says where a list came from, until it is first complete. It is the ID of a restore, or one of the constants.
type origin string

const (
	inUse origin = ""
	blank origin = "blank"
)

var keyOrigin = []byte("n/policy-origin")

// MarkRestored adds to a batch the note that a disk, on which no List is open, comes from a backup.
// The IDs of restores sort by their dates, and after those of release 0.3, which are in upper case.
func MarkRestored(batch *kv.Batch) { batch.Set(keyOrigin, []byte(newRestoreID())) }

func newRestoreID() string { return fmt.Sprintf("%s%.13s", amongRestores(time.Now()), rand.Text()) }

// amongRestores sorts after the IDs of the restores before a time, and before the others.
func amongRestores(t time.Time) string { return fmt.Sprintf("t%012x", t.UnixMilli()) }

// MarkBlank notes that a disk, on which no List is open, has never been part of a cluster.
func MarkBlank(disk kv.Disk) error {
	if mark, err := disk.Get(keyOrigin); mark != nil || err != nil {
		return err
	}
	var batch kv.Batch
	batch.Set(keyOrigin, []byte(blank))
	return disk.Commit(batch)
}

// restores is those of the whole cluster that a list knows of.
type restores struct {
	isConfirmed map[string]bool
	unconfirmed atomic.Pointer[[]string]
}

// note takes records in any order. The caller holds the list's lock.
func (rs *restores) note(r record) {
	if r.restore == "" && len(r.confirms) == 0 {
		return
	}
	if _, known := rs.isConfirmed[r.restore]; !known && r.restore != "" {
		rs.isConfirmed[r.restore] = false
	}
	for _, id := range r.confirms {
		rs.isConfirmed[id] = true
	}
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(rs.isConfirmed)), func(id string) bool { return rs.isConfirmed[id] })
	rs.unconfirmed.Store(&ids)
}

// UnconfirmedRestores returns the IDs of the restores of the whole cluster that no administrator has confirmed.
// Ask Complete first: until then there may be more. It never waits, and the caller must not change the answer.
func (l *List) UnconfirmedRestores() []string {
	if ids := l.restores.unconfirmed.Load(); ids != nil {
		return *ids
	}
	return nil
}

// LastRestore gives the ID of the latest restore of the whole cluster, or "". Ask Complete first.
func (l *List) LastRestore() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cutoffs.lastRestore
}

// checkRestores keeps a confirmation that was meant for a restore which has since been undone from passing for one of the present restore.
func (l *List) checkRestores(ctx context.Context, ids []string) error {
	if l.checkKnown(ids) == nil {
		return nil
	}
	return cmp.Or(l.AwaitFresh(ctx), l.checkKnown(ids))
}

func (l *List) checkKnown(ids []string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range ids {
		if _, known := l.restores.isConfirmed[id]; !known {
			return problem.New(problem.Changed, "this cluster has had no restore %.32q, so nothing was done: GET /v1/status lists those that wait", id)
		}
	}
	return nil
}

func (l *List) loadOrigin() error {
	mark, err := l.config.Disk.Get(keyOrigin)
	l.origin, l.isOriginSaved = origin(mark), len(mark) > 0
	return err
}

// restoredDisks gives the restores of the disks that have answered, unless the lists that are in use must have every confirmed record.
// They must if only one site has lost any. Otherwise a list counts only if its shards have gone on, since its node may have long been dead.
func (l *List) restoredDisks() (restored []origin) {
	cluster, lost, wentOn := l.cluster(), mesh.SiteSet(0), false
	hear := func(site mesh.Site, hosts bool, a answer) {
		switch {
		case a.origin == inUse && !a.isHeld:
			wentOn = wentOn || a.standing != Standing{}
		case a.origin != inUse && a.origin != blank:
			lost, restored = lost.With(site), append(restored, a.origin)
		// Its disk is from another restore, which may have been made only just now. A list that is closed already,
		// as after a merge, needs no record of that: each node would make its own, and so begin another dispute.
		case hosts && a.isHeld && len(l.UnconfirmedRestores()) == 0:
			lost, restored = lost.With(site), append(restored, origin(newRestoreID()))
		case hosts:
			lost = lost.With(site)
		}
	}
	hear(l.config.Site, cluster.Hosts, answer{standing: cluster.Standing, origin: l.origin})
	for _, peer := range cluster.Peers {
		hear(peer.Site, peer.Hosts, l.answers[peer.Name])
	}
	if wentOn || lost.Len() < 2 {
		return nil
	}
	return restored
}

// settleOrigin is called just before the list becomes complete. The caller holds the lock.
func (l *List) settleOrigin() {
	if l.Complete() {
		return
	}
	restored := l.restoredDisks()
	l.origin, l.mayBeGivenUp = inUse, false
	signal(l.toSave)
	if len(restored) == 0 {
		return
	}
	r, _ := encodeRecord(content{Restore: string(slices.Min(restored))}) // Nodes that hear the same disks make the same record.
	c, _ := encodeRecord(content{Cutoff: l.cutoffs.following(r)})
	l.add(r, c)
	slog.Warn("the whole cluster was restored from a backup: with security on, only administrators get in until one runs `quillmesh reopen`")
}
