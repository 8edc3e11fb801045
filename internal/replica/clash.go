package replica

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
)

// settleClashes picks the edits that the meeting voids, so that an ID keeps one content.
// A copy that may be committed stays, since it may have been shown. Of the others, a
// copy stays only if no different one does. Every participant comes to the same list.
func (r *Replica) settleClashes(start mesh.Vector) (voided []roster.Dot) {
	mayBeCommitted := func(c *receipt) bool {
		var rivals []roster.Dot
		for other := r.claims[c.claim]; other != nil; other = other.next {
			if other.content != c.content && other.dot.Seq <= start[other.dot.Site] {
				rivals = append(rivals, other.dot)
			}
		}
		return r.promises.MayBeCommitted(&r.epoch, c.dot, rivals)
	}
	kept := map[*receipt]bool{}
	for s := range mesh.Everyone.All() {
		for _, slot := range r.unapplied(s) {
			mine := slot.Entry.receipt
			if mine == nil || mine.dot.Seq > start[s] || mayBeCommitted(mine) {
				continue
			}
			loses := false
			for rival := r.claims[mine.claim]; rival != nil; rival = rival.next {
				stays := rival.dot.Seq <= start[rival.dot.Site] && (mayBeCommitted(rival) || kept[rival])
				loses = loses || stays && rival.content != mine.content
			}
			if loses {
				voided = append(voided, mine.dot)
			} else {
				kept[mine] = true
			}
		}
	}
	return voided
}

// offered is how much of a peer's logs may be taken. A peer that is not live may have told a meeting
// that this site was never sent some entry, which frees the meeting to void it. So while this process
// can still witness in that epoch, it takes from such a peer only what is beyond voiding.
func (r *Replica) offered(p *Progress) mesh.Vector {
	mayWitness := r.promises != nil && r.promises.Meeting.Ballot == p.View || p.View == r.epoch.Ballot && r.witnessing() != 0
	if p.Active || !mayWitness {
		return p.Held
	}
	certain := p.Committed
	for _, epoch := range []*roster.Epoch{&r.epoch, r.ahead} {
		if epoch != nil && epoch.Ballot == p.View {
			certain = certain.Join(epoch.Start)
		}
	}
	return p.Held.Meet(certain)
}
