package replica

import (
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/precedence"
	"quillmesh.dev/quillmesh/internal/core/replication"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

type update struct{ replication.Update }

func (u *update) write(w *wire.Writer) {
	*w = make(wire.Writer, 0, u.Size())
	w.Byte(isUpdate)
	u.Write(w)
}

func (u *update) deliver(r *Replica, from Address) {
	if !r.hear(from.Site, &u.Progress) || r.view.Outvoted().Has(from.Site) {
		return
	}
	if u.View != nil {
		if !u.View.Ballot.Less(r.peers.Of(from.Site).View) { // A large answer can arrive after the news that its sender has moved on.
			r.view.HeardOf(u.View)
		}
		r.logs.NoteDescent(shardlog.View{Ballot: u.View.Ballot, Base: u.View.Base, Start: u.View.Start}, u.View.NoOps)
	}
	for _, run := range u.Runs {
		r.receive(u.Progress.View, run)
	}
	if u.Bound != 0 {
		r.bounds.Hear(from.Site, precedence.Bound{End: precedence.End{View: u.Progress.View, Seq: u.Progress.Held[from.Site]}, Stamp: u.Bound})
	}
	if u.Awaited {
		r.sender.Await(from.Site, u.Progress.Held[from.Site])
	}
	r.fetcher.Received(from.Site, &u.Update)
}

// receive puts entries in the inbox, and starts to fetch all the payloads that they will need.
func (r *Replica) receive(in view.Ballot, run shardlog.Run) {
	r.logs.Receive(in, run)
	for i, data := range run.Entries {
		if id, isLarge := entry.PayloadOf(data); isLarge && run.After+uint64(i) >= r.logs.Committed()[run.Site] {
			r.transfer.Payloads.Require(id, run.Site)
		}
	}
}

type fetch struct{ replication.Fetch }

func (f *fetch) write(w *wire.Writer) {
	w.Byte(isFetch)
	pb.Write(w, f.Proto())
}

func readFetch(r *wire.Reader) *fetch {
	var m pb.Fetch
	pb.Read(r, &m)
	return &fetch{replication.FetchFromProto(&m)}
}

func (f *fetch) deliver(r *Replica, from Address) {
	progress := r.progress()
	u, ok := r.sender.Answer(from.Site, &f.Fetch, &progress, r.view.Current())
	if !ok {
		return
	}
	answer := Envelope{To: from, Data: r.encodeUpdate(from.Site, &update{u}), Need: mesh.ForVote, Answers: u.Subject()}
	// What is known of the asker may be from before a wipe, so the fetch must bear it out.
	if asker := r.peers.Of(from.Site); asker.Installed && asker.CaughtUp && f.Have.Includes(asker.Committed) {
		answer.Need = mesh.ForEdit
	}
	r.reply(answer)
}

// pace lets work that no acknowledgement waits for be batched, but only while all is steady.
func (r *Replica) pace(tick bool) {
	steady := r.view.Active() && r.logs.Open() && !r.installing() && r.checkpoints.Ordered() == 0
	r.sender.Pace(steady && !tick)
}

// replicate pushes new entries, and any news that a peer is waiting for.
func (r *Replica) replicate() {
	if r.view.Learner() {
		return
	}
	progress := r.progress()
	for s := range r.others().All() {
		u, ok := r.sender.Next(s, &progress, r.view.Current())
		if !ok {
			continue
		}
		if r.givesBounds() {
			u.Bound = r.bounds.Bound(r.clock.Now, s)
		}
		for piece := range r.sender.Pieces(u) {
			r.push(s, &update{piece})
		}
	}
}

func (r *Replica) push(to mesh.Site, u *update) {
	r.send(Address{Site: to}, r.encodeUpdate(to, u))
	if sent := &r.out.Messages[len(r.out.Messages)-1]; sent.Bulk {
		sent.Answers = u.Subject() // The receiver will fetch these entries if they take long.
	}
}

// encodeUpdate is for an update that is about to be sent.
func (r *Replica) encodeUpdate(to mesh.Site, u *update) []byte {
	data := encodeMessage(u)
	r.sender.Sending(to, &u.Update, len(data))
	return data
}

// catchUp asks for whatever the other sites have and this one lacks.
func (r *Replica) catchUp() {
	situation := replication.Situation{
		View: r.view.Current().Ballot, Applied: r.state.Applied(),
		Serving: r.serving, Installing: r.installing(), Changing: r.view.Changing(), AllPromised: r.view.AllPromised(),
	}
	if later := r.view.Later(); later != nil {
		situation.Later, situation.KeptInLater = later.Ballot, r.view.KeptIn(later)
	}
	plan := r.fetcher.Plan(&situation)
	if plan.SnapshotFrom != 0 {
		r.snapshots.Ask(plan.SnapshotFrom)
	}
	r.transfer.Puller.AwaitSnapshot(plan.SnapshotFrom != 0 || r.snapshots.Receiving())
	if plan.FetchFrom != 0 {
		r.tell(plan.FetchFrom, &fetch{plan.Fetch})
	}
}

// loggedPayloads names the payloads that another site may yet need, in order to take their entries into its log.
func (r *Replica) loggedPayloads() map[chunk.ID]bool {
	ids := map[chunk.ID]bool{}
	r.logs.Each(func(data []byte) {
		if id, isLarge := entry.PayloadOf(data); isLarge {
			ids[id] = true
		}
	})
	return ids
}
