package replica

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// The requests that a replica takes, and what it gives back. Package service describes them.
type (
	Request     = service.Request
	Guarded     = service.Guarded
	Edit        = service.Edit
	Verdict     = service.Verdict
	Create      = service.Create
	Read        = service.Read
	History     = service.History
	Staleness   = service.Staleness
	List        = service.List
	Summaries   = service.Summaries
	Search      = service.Search
	Changes     = service.Changes
	Announce    = service.Announce
	Glance      = service.Glance
	Seen        = service.Seen
	Ledger      = service.Ledger
	Totals      = service.Totals
	Closed      = service.Closed
	CapUse      = service.CapUse
	Holds       = service.Holds
	PoolRequest = service.PoolRequest
	Erase       = service.Erase
	Get         = service.Get
	Set         = service.Set

	Answer  = service.Answer
	Reading = service.Reading
	Change  = service.Change
	Charge  = dedup.Charge
)

// Submit hands over a request, which the replica keeps. Its Answer will carry tag.
func (r *Replica) Submit(request Request, tag any) { r.service.Submit(request, tag) }

// Logged lists the tags of the requests that have no answer yet, and for which an entry has been logged.
func (r *Replica) Logged() []any { return r.service.Logged() }

// Watch tells the replica how to find out whether a document has watchers here, and whether any has.
// Only for a watched document is it sure to report each edit as a Change.
func (r *Replica) Watch(watched func(doc string) bool, anyWatched func() bool) {
	r.service.Watch(watched)
	r.anyWatched = anyWatched
}

// Asked hands over another account's request for tokens.
func (r *Replica) Asked(ask pool.Ask) { r.inputs = append(r.inputs, func() { r.service.Asked(ask) }) }

// serviceLog is the replica as its Service sees it.
type serviceLog struct{ r *Replica }

func (l serviceLog) Serving() bool                      { return l.r.serving }
func (l serviceLog) Writable() bool                     { return l.r.writable() }
func (l serviceLog) Unwritable() (*problem.Error, bool) { return l.r.unwritable() }
func (l serviceLog) MaySpeculate() bool                 { return l.r.maySpeculate() }
func (l serviceLog) SpeculationCovers(op pool.Op) bool {
	return l.r.speculation.covers(l.r.state.Account, op)
}
func (l serviceLog) Append(e *entry.Entry)          { l.r.append(e) }
func (l serviceLog) Crowded() bool                  { return l.r.crowded() }
func (l serviceLog) Slow() mesh.SiteSet             { return l.Heard() &^ l.r.health.UpAnywhere() }
func (l serviceLog) Heard() mesh.SiteSet            { return l.r.health.Heard() }
func (l serviceLog) SureAfter(at mesh.Instant) bool { return l.r.fresh.SureAfter(at) }
func (l serviceLog) FreshAt() mesh.Instant          { return l.r.fresh.FreshAt() }
func (l serviceLog) MayChangeView() bool            { return !l.r.logs.Open() || l.r.view.PromisedLater() }

func (l serviceLog) Follows(later, earlier document.Timeline) bool {
	return l.r.view.Current().Follows(view.Timeline(later), view.Timeline(earlier))
}

// MayAcknowledge holds only in a view that this incarnation has installed. A later incarnation starts from all of that view's
// committed entries. But it knows nothing of later views, which this process may go on following after it has been replaced.
func (l serviceLog) MayAcknowledge(site mesh.Site, seq uint64) bool {
	return l.r.view.Installed() && l.r.fresh.MayAcknowledge(shardlog.Dot{Site: site, Seq: seq})
}

// MayAcknowledgeDecisions needs no word from a second site, because the decider's probes say where its decisions end.
func (l serviceLog) MayAcknowledgeDecisions() bool { return l.r.view.Installed() }

func (l serviceLog) AppendDecision(e *entry.Entry) {
	l.r.append(e)
	l.r.fresh.Decided(l.r.logs.Held()[l.r.config.Site])
}

// MuchNearer leaves a margin, so that sites at about the same distance do not pass the deciding back and forth.
func (l serviceLog) MuchNearer(site, than mesh.Site) bool {
	h := l.r.health
	return h.Dependable(site) && !l.r.peers.Of(site).Saving && (!h.Dependable(than) || h.RoundTrip(than) > h.RoundTrip(site)*5/4+5*time.Millisecond)
}

func (l serviceLog) EndOfOwnLog(site mesh.Site) (seq uint64, askedAt mesh.Instant, isKnown bool) {
	last := l.r.sleep.answers[site]
	if last.status == nil || last.status.View != l.r.view.Current().Ballot {
		return 0, 0, false
	}
	return last.status.Held[site], last.sentAt, true
}

func (l serviceLog) HasSyncedItsOwn(site mesh.Site) bool {
	return l.r.logs.VoteOf(site)[site] >= l.r.state.Applied()[site]
}

func (l serviceLog) HasRecentNews() bool {
	for s := range l.r.others().All() {
		if l.r.view.Absence(s) >= pool.RecentNews-l.r.health.RoundTrip(s) {
			return false
		}
	}
	return true
}
