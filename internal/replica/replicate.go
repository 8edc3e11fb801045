package replica

import (
	"math"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
	"quillmesh.dev/quillmesh/internal/wire"
)

const unlimited = math.MaxInt

// replication is the sending side. Entries are pushed once; whoever misses some fetches them.
type replication struct {
	pushed  mesh.Vector          // this site's entries, to each peer
	relayed mesh.Vector          // the third site's entries, to each peer
	told    [mesh.Sites]Progress // what each peer was last sent
}

func forAll(n uint64) mesh.Vector { return mesh.Vector{n, n, n} }

// update carries a replica's progress, and entries as they are in its epoch.
type update struct {
	progress Progress
	epoch    *roster.Epoch // when the receiver may not know it
	runs     []run
	fetched  uint64 // the number of the fetch that it answers, if any
	awaited  bool   // acknowledgements wait for the receiver's vote on these entries
}

func (u *update) write(w *wire.Writer) {
	*w = make(wire.Writer, 0, 160+runsSize(u.runs))
	w.Byte(isUpdate)
	u.progress.write(w)
	w.Uint(u.fetched)
	w.Bool(u.awaited)
	writeRuns(w, u.runs)
	if w.Bool(u.epoch != nil); u.epoch != nil {
		u.epoch.Write(w)
	}
}

func readUpdate(r *wire.Reader) *update {
	u := &update{progress: readProgress(r), fetched: r.Uint(), awaited: r.Bool(), runs: readRuns(r)}
	if r.Bool() {
		u.epoch = new(roster.ReadEpoch(r))
	}
	return u
}

func (u *update) deliver(r *Replica, from Address) {
	if !r.hear(from.Site, &u.progress) {
		return
	}
	if u.epoch != nil && r.epoch.Ballot.Less(u.epoch.Ballot) {
		// The last one heard of, not the highest: the only holder of that may be gone.
		r.ahead = u.epoch
	}
	offered := r.offered(&u.progress)
	for _, run := range u.runs {
		if run.after < offered[run.site] {
			run.entries = run.entries[:min(run.end(), offered[run.site])-run.after]
			if run.entries = r.unstubPush(run.entries, u, from); len(run.entries) > 0 {
				r.inbox.add(u.progress.Epoch, run)
			}
		}
	}
	if u.awaited {
		r.awaited[from.Site] = u.progress.Held[from.Site]
	}
	r.noteAnswer(u, from.Site)
}

// replicate pushes this site's new entries while its own disk is still syncing them, and any news
// that a peer is waiting for. That is safe because a process that restarts never writes in the same epoch again.
func (r *Replica) replicate() {
	if r.config.Learner {
		return
	}
	progress := r.progress()
	for s := range r.others().All() {
		own := r.unpushed(s)
		u := update{progress: progress, runs: append(own, r.unrelayed(s)...)}
		told := &r.told[s]
		if !r.hears.Has(s) || u.runs == nil && (!isNews(&progress, told, r.config.Site, s) || r.waits(r.owes(s))) {
			continue
		}
		if told.Epoch != progress.Epoch {
			u.epoch = &r.epoch
		}
		u.awaited = own != nil && r.reliesOn(s)
		*told = progress
		r.stubPush(s, own)
		r.sendUpdate(Address{Site: s}, &u)
	}
}

// unpushed takes those of this site's entries that are now to go to another.
func (r *Replica) unpushed(to mesh.Site) []run {
	l := &r.logs[r.config.Site]
	after := max(r.pushed[to], l.trimmed)
	if after >= l.held() || !r.mayPush(to) {
		return nil
	}
	r.expectVote(to)
	r.pushed[to] = l.held()
	return []run{l.run(r.config.Site, after, l.held(), unlimited)}
}

// isNews reports whether a site should hear of a change now. The rest can wait for a probe.
func isNews(now, told *Progress, from, to mesh.Site) bool {
	return now.Epoch != told.Epoch || now.Installed != told.Installed || now.Pledged != told.Pledged ||
		now.Retired != told.Retired || now.Timely != told.Timely ||
		now.Witnessed[to] != told.Witnessed[to] || now.Witnessed[from] != told.Witnessed[from] ||
		now.Witnessed != told.Witnessed && now.Timely.Len() < 2 // The third site's own vote may never come.
}

func (r *Replica) sendUpdate(to Address, u *update) {
	data := encodeMessage(u)
	if u.fetched != 0 {
		r.reply(to, data)
	} else {
		r.send(to, data)
	}
	r.noteSent(to.Site, u.runs, len(data))
	if p := &r.peers[to.Site]; u.fetched != 0 && len(data) >= bulkBytes {
		p.bulk = p.bulk.Meet(r.committed) // After a meeting, a fetch cannot claim the rest, though it has arrived.
	}
}

func (r *Replica) noteSent(to mesh.Site, runs []run, size int) {
	p := &r.peers[to]
	for _, run := range runs {
		p.sent[run.site] = max(p.sent[run.site], run.end())
	}
	if size >= bulkBytes {
		p.bulk = mesh.Vector{}
		for _, run := range runs {
			p.bulk[run.site] = run.end()
		}
		const pessimisticBytesPerSecond = 8 << 20
		p.busyUntil = r.clock.Now.Add(r.config.Tuning.Retry + time.Duration(size)*time.Second/pessimisticBytesPerSecond)
	}
}

// trim forgets stable entries, but keeps a tail for any site that may ask for it.
// A site that is further behind than the tail is cheaper to serve with a snapshot.
func (r *Replica) trim() {
	tail, spare := r.config.Tuning.TailBytes, r.state.stable().Meet(r.written)
	for s := range mesh.Everyone.All() {
		l := &r.logs[s]
		for l.bytes > tail/16 && l.trimmed < spare[s] {
			needers := r.mayNeed(s, l.trimmed+1)
			if needers != 0 && l.bytes <= tail/2 || needers&r.hears != 0 && l.bytes <= 32*tail {
				break
			}
			l.trim(l.trimmed + 1)
		}
	}
}

// mayNeed allows for a crash, after which a disk holds a little less than its site last reported.
func (r *Replica) mayNeed(site mesh.Site, seq uint64) (needers mesh.Roster) {
	unsynced := uint64(r.config.Tuning.TailBytes >> 11)
	for s := range r.others().All() {
		p := &r.peers[s]
		needsSnapshot := !r.hears.Has(s) && p.Held[site]+unsynced < r.logs[site].trimmed
		if p.Committed[site] < seq+unsynced && !needsSnapshot {
			needers = needers.With(s)
		}
	}
	return needers
}
