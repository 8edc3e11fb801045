// Package service answers clients' requests to one replica. It admits edits and logs them, reads documents,
// and keeps each request that cannot be answered yet until it can, or until its patience ends.
//
// An edit goes through admit.go and tokens.go into the log. When its entry has been applied and merged, outcome.go answers it.
// The deciding site answers requests about suggestions in decide.go, and every site waits for those answers in verdict.go.
// It also orders the changes of settings, in settings.go. Every site checks the edits that raced with formatting, in races.go.
package service

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/state"
	"quillmesh.dev/quillmesh/internal/core/transfer"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Log is the replicated log, as a Service sees it.
type Log interface {
	// Serving reports whether the replica has been writable and proved fresh since it started, and so may answer.
	Serving() bool
	// Writable reports whether this site may add to its log.
	Writable() bool
	// Unwritable says why an edit cannot be logged now, if it cannot, and whether it is worth its while to wait.
	Unwritable() (why *problem.Error, wait bool)
	// MaySpeculate reports whether an edit may be appended though the log is not writable, during a view change.
	MaySpeculate() bool
	// SpeculationCovers takes the cost of such an edit from an allowance, if that is large enough.
	SpeculationCovers(pool.Op) bool
	// Append adds an entry to this site's log, and debits it in the same step.
	Append(*entry.Entry)
	// AwaitsOwn reports whether this site has logged such an entry, and not yet applied it.
	AwaitsOwn(such func(*entry.Entry) bool) bool
	// Awaits is AwaitsOwn for the entries of any site that are held here.
	Awaits(such func(*entry.Entry) bool) bool
	// AppendDecision is Append for the decider's answer to a request. Other sites may acknowledge it as soon as they have applied it.
	AppendDecision(*entry.Entry)
	// Crowded reports whether the node's logs have used up their memory, and this one is among the causes.
	Crowded() bool

	// Heard is the other sites that answer.
	Heard() mesh.SiteSet
	// Slow is those of them that would keep this site waiting, by any route.
	Slow() mesh.SiteSet
	// MuchNearer reports whether one other site answers much sooner than the other.
	MuchNearer(site, than mesh.Site) bool
	// HasRecentNews reports whether both other sites have lately been heard to work in this view.
	HasRecentNews() bool
	// EndOfOwnLog is how many entries another site had logged when it last answered a probe in this view, and when that probe was sent.
	EndOfOwnLog(mesh.Site) (seq uint64, askedAt mesh.Instant, isKnown bool)
	// HasSyncedItsOwn reports whether another site has voted for all of its entries that are applied here.
	HasSyncedItsOwn(mesh.Site) bool
	// SureAfter reports whether every entry that was committed by that moment is applied here.
	SureAfter(mesh.Instant) bool
	// AcknowledgedBefore is as for freshness.Votes, while the log is writable. It is given this site's vote from when it held those entries, or nil for its latest.
	AcknowledgedBefore(entries mesh.Vector, ownVote *mesh.Vector) (bound mesh.Vector, isKnown bool)
	// FreshAt is when the applied entries were last known to hold every acknowledged edit.
	FreshAt() mesh.Instant
	// MayAcknowledge reports whether an applied entry may be acknowledged at this site.
	MayAcknowledge(site mesh.Site, seq uint64) bool
	// MayAcknowledgeDecisions is MayAcknowledge for every decision that is applied here.
	MayAcknowledgeDecisions() bool
	// MayChangeView reports whether a view change may yet bring in entries that this site has not seen.
	MayChangeView() bool
	// Follows reports whether the shard came to one timeline no earlier than to another. It is false if either is unknown.
	Follows(later, earlier document.Timeline) bool
}

// Config is what a Service is made with.
type Config struct {
	Site      mesh.Site
	Shard     mesh.Shard
	Secure    bool // authors are known by their credentials
	HasMoved  bool // the replica has come from another node of its site
	Log       Log
	Format    *wire.Switch
	Board     *pool.Board
	Resources *document.Resources
	Payloads  *transfer.Payloads
	Start     job.Starter
	Random    func() uint64
	Fail      func(error) // is told of a disk that cannot be read

	// RefiledIn gives the matter of a document that has been refiled, and otherwise "". It must be quick, and may be nil.
	RefiledIn func(doc string) string
	// RatesAt gives a model's price at a time. It too must be quick, and may be nil.
	RatesAt func(model string, unixMS int64) pool.Rates

	LoggedPayloads func() map[chunk.ID]bool // as for history.Config
	Saved          func() mesh.Vector       // the entries that the checkpoint on the disk has applied
	// KeptOf is how many of an earlier timeline's entries the present view carries on.
	KeptOf func(document.Timeline) (kept mesh.Vector, isEarlier bool)

	Patience     time.Duration // of a request
	Retry        time.Duration // after which a request stops waiting for other sites, if none is heard
	ErasureWait  time.Duration // from an erasure's commit to its answer
	PayloadWait  time.Duration // after which a large edit is logged, though its payload is not everywhere yet
	PayloadBytes int           // of patches, from which an edit is large
	MaxWaiting   int
	MaxOutdated  int // suggestions that a document lists
	History      history.Tuning
}

// Output is what the Service's caller must pass on at the end of a cycle. Its slices are valid until the next.
type Output struct {
	// Changes come before Answers: a Reading reflects all of them.
	Changes []Change
	Answers []Answer
	Asks    []pool.Ask
	// Probe asks for the other sites to be probed now, ahead of the usual interval.
	Probe bool
}

// Service is for one goroutine.
type Service struct {
	config       Config
	state        *state.Machine
	signer       signer
	watched      func(doc string) bool
	pool         pool.Inputs // of this cycle, with its clocks
	earliestWall time.Time   // by which history expires
	stampMS      int64       // the time of this cycle's edits
	lastDetails  lastDetails
	out          Output

	submitted   []*call
	waiting     []*call // to be tried again, oldest first
	logged      []*call // waiting for their entries, oldest first
	changed     bool    // something has changed that a waiting call may have waited for
	woken       bool    // something has come that one did wait for
	serving     bool
	servingAt   mesh.Instant
	jumpedAt    mesh.Instant // when its state was last replaced while it served, or zero
	couldWrite  bool
	unpaid      []pool.Request // of the waiting calls
	steerSoon   bool
	heardOfCaps bool // since the last steer

	converting  map[string]bool // the documents that have a conversion among the calls
	raceChecks  []*raceCheck
	awaited     awaited
	term        termState
	history     *history.Keeper
	nominatedAt mesh.Moment

	logEnds [mesh.Sites]logEnd // see Closed
}

// call is a request on its way to an answer.
type call struct {
	request  Request
	tag      any
	lapsed   func() bool // if it was Guarded
	lease    Lease       // likewise
	arrived  mesh.Instant
	probed   bool // a probe was sent for its sake
	logged   bool // an entry stands for it
	recalled bool // one did, so its ID was new here
	unpaid   bool // it has had to wait for tokens
	admitted bool // its document's rate limit has counted it
	done     bool
	awaited  Awaited // as its Caller was last told

	awaitsTerm bool   // it has had to wait for this site to become the decider
	term       uint64 // of atLeast, for an edit that Closes a suggestion
	nonce      uint64 // in the ID of a change of a setting

	key     uint64        // of an edit, once it has been worked out
	size    document.Size // likewise
	large   *large        // if the edit is one
	atLeast *mesh.Vector  // the version that a read must include, once it waits only for the text
	freshAt mesh.Instant  // of atLeast, for a History
	checked *mesh.Vector  // the version whose races a read waits for

	planning planning          // of an edit
	inquiry  *document.Inquiry // of an edit that came while its text was being merged
	draft    *draft            // that the inquiry makes
}

var (
	// ErrRejoining and ErrOverloaded are also reasons that a Log may give.
	ErrRejoining  = problem.New(problem.Behind, "this site is catching up to rejoin the others: send the same request again, to any site")
	ErrOverloaded = problem.New(problem.Overloaded, "too many requests are waiting: try again in a moment")

	// ErrLapsed is no 4xx, which would promise that nothing was done.
	ErrLapsed = problem.New(problem.Behind, "your right to this ended while it was under way, so the node will not say how it ended: ask an administrator")

	errUncommitted = problem.New(problem.CutOff, "no second site has confirmed this yet, and it may still be applied: "+
		"send the same request again, to any site")
	// ErrLeaseEnded refuses a request whose Lease has.
	ErrLeaseEnded = problem.New(problem.Behind, "this request took too long between two nodes: send it again, to any site")
	errBehind     = problem.New(problem.Behind, "this site does not have that version yet: try again, or at another site")
	errUnsure     = problem.New(problem.Behind, "this site cannot be sure that it is up to date: try again, or at another site")
)

// New returns a Service that must be given its state and its secret before its first cycle.
func New(config Config) *Service {
	s := &Service{config: config, converting: map[string]bool{}}
	s.history = history.NewKeeper(history.Config{
		Tuning: config.History, Node: config.Resources, Start: config.Start, Indexed: s.Wake, LoggedPayloads: config.LoggedPayloads,
		NewParser: func() document.VersionParser { return (&signer{secret: s.signer.secret}).parse },
	})
	return s
}

// Close gives back the Service's memory.
func (s *Service) Close() { s.history.Close() }

// SetState is called at the start, and again after a snapshot.
func (s *Service) SetState(m *state.Machine) {
	s.state, s.changed, s.raceChecks = m, true, nil
	if s.serving {
		s.jumpedAt = s.now()
	}
	s.term.inherited = &barrier{entries: m.Applied()}
	s.expireAwaited(true)
}

// SetSecret gives the shard's secret, with which versions are signed and edits hashed.
func (s *Service) SetSecret(secret Secret) { s.signer.secret = secret }

// Watch says how to find out whether a document has watchers here. Only then is each of its edits sure to be reported as a Change.
func (s *Service) Watch(watched func(doc string) bool) { s.watched = watched }

// Submit hands over a request, which the Service keeps. Its Answer will carry tag.
func (s *Service) Submit(request Request, tag any) {
	c := &call{request: request, tag: tag}
	if guarded, ok := request.(*Guarded); ok {
		c.request, c.lapsed, c.lease = guarded.Request, guarded.Lapsed, guarded.Lease
	}
	s.submitted = append(s.submitted, c)
}

// BeginCycle takes the clocks, as the pool sees them; the time by the slowest site's, or zero if that is not known; and the time that edits are given.
func (s *Service) BeginCycle(clocks pool.Inputs, earliestWall, stamp time.Time) {
	s.pool, s.earliestWall, s.stampMS = clocks, earliestWall, stamp.UnixMilli()
	clear(s.out.Changes)
	clear(s.out.Answers)
	s.out = Output{Changes: s.out.Changes[:0], Answers: s.out.Answers[:0]}
}

// Output is what this cycle has produced.
func (s *Service) Output() Output { return s.out }

func (s *Service) now() mesh.Instant { return s.pool.Now }

// Changed says that waiting requests may now fare better.
func (s *Service) Changed() { s.changed = true }

// Wake says that something has come which a request was waiting for, so that all are tried again however many there are.
func (s *Service) Wake() { s.woken = true }

// Woken reports whether Serve has something to do at once.
func (s *Service) Woken() bool { return s.woken }

// Busy reports whether any request has no answer yet, or a suggestion may wait for the decider.
func (s *Service) Busy() bool {
	return len(s.waiting)+len(s.logged)+len(s.awaited.inOrder)+len(s.raceChecks) > 0 || s.state.Decider.Waiting()
}

// eagerRetries is how many waiting calls are worth trying after every change, rather than at every tick.
const eagerRetries = 64

// Serve tries the new requests, and those of the waiting ones that may now succeed. At a tick it tries them all.
func (s *Service) Serve(tick bool) {
	s.noteServing()
	writable := s.config.Log.Writable()
	if tick && writable {
		s.steer()
	}
	if tick {
		s.expireAwaited(false)
	}
	if tick || s.woken || writable != s.couldWrite || s.changed && len(s.waiting) <= eagerRetries {
		s.retry(tick)
	}
	s.couldWrite = writable
	for _, c := range s.submitted {
		c.arrived = s.now()
		if len(s.waiting)+len(s.awaited.inOrder) >= s.config.MaxWaiting {
			s.refuse(c, ErrOverloaded)
		} else {
			s.try(c)
		}
	}
	clear(s.submitted)
	s.submitted = s.submitted[:0]
	if s.steerSoon && writable && s.steer() {
		s.retry(false)
	}
	s.decide(tick)
	s.checkRaces()
	s.history.Advance(s.state.Docs, s.historyClock(), tick)
	if tick {
		s.expireLogged()
	}
}

// historyClock stands still while the replica is stale, so that no history expires under a legal hold that it has not heard of.
func (s *Service) historyClock() history.Clock {
	freshAt := s.config.Log.FreshAt()
	staleness := max(s.now().Sub(freshAt), 0)
	return history.Clock{Now: s.now(), Wall: s.earliestWall.Add(-staleness), WallConfirmed: !s.earliestWall.IsZero() && freshAt != 0}
}

// noteServing finds the moment at which the replica begins to serve. Its site may already have shown or acknowledged all that is applied by then,
// through an earlier replica and a node that is still running. So no read may give less.
func (s *Service) noteServing() {
	serving := s.config.Log.Serving()
	if serving && !s.serving {
		s.state.Docs.ShowAll()
		s.servingAt = s.now()
	}
	s.serving = serving
}

func (s *Service) retry(tick bool) {
	waiting := s.waiting
	s.waiting, s.unpaid, s.changed, s.woken = nil, s.unpaid[:0], false, false
	for _, c := range waiting {
		if c.inquiry.IsOpen() && !tick {
			s.waiting = append(s.waiting, c)
		} else {
			s.try(c)
		}
	}
}

func (s *Service) try(c *call) {
	if c.done {
		return
	}
	if _, needsNoState := c.request.(*Lapsed); !needsNoState && !s.config.Log.Serving() {
		s.refuseForNow(c)
		return
	}
	if c.lapsed != nil && c.lapsed() {
		s.refuse(c, ErrLapsed)
		return
	}
	var why *problem.Error
	switch holds, mayBeRenewed := c.leaseHolds(); {
	case !holds && mayBeRenewed:
		why = ErrLeaseEnded
	case !holds:
		s.refuse(c, ErrLeaseEnded)
	case s.state.Docs.Listing() && !s.areCurrent(c.request.documents()):
		why = s.awaitNews(c, errListing)
	default:
		why = c.request.try(s, c)
	}
	if why == errLoading && s.isOvertaken(c) {
		s.refuse(c, ErrUnready)
	} else if why != nil && s.outOfPatience(c) {
		s.refuse(c, why)
	} else if why != nil {
		s.waiting = append(s.waiting, c)
	}
	c.noteTried(why)
}

func (c *call) leaseHolds() (holds, mayBeRenewed bool) {
	if c.lease == nil {
		return true, false
	}
	return c.lease.Holds()
}

// refuseForNow answers for a replica that does not serve yet. The client will be back, so its text need not wait until then to be hurried.
func (s *Service) refuseForNow(c *call) {
	switch request := c.request.(type) {
	case *Read:
		s.hurry(request.Doc)
	case *Edit:
		s.hurry(request.Doc)
	case *Barrier:
		if request.hurry(s); request.Promptly {
			s.refuse(c, ErrUnready)
			return
		}
	}
	why, _ := s.config.Log.Unwritable()
	s.refuse(c, why)
}

func (s *Service) outOfPatience(c *call) bool {
	patience := s.config.Patience
	switch request := c.request.(type) {
	case *Read:
		if request.ForWatch && c.atLeast == nil {
			patience /= 3
		} else if request.Brief && c.atLeast == nil {
			patience /= 2
		}
	case *Staleness, *Barrier, *Changes:
		patience /= 2
	}
	return s.now().Sub(c.arrived) >= patience
}

// expireLogged gives up on entries that are slow to commit. They stay in the log.
func (s *Service) expireLogged() {
	for len(s.logged) > 0 {
		c := s.logged[0]
		if c.logged && !c.done && !s.outOfPatience(c) && s.config.Log.Heard() != 0 {
			return
		}
		if c.logged {
			s.refuse(c, errUncommitted)
		}
		s.logged[0], s.logged = nil, s.logged[1:]
	}
}

// log appends an entry, and has the call wait for it.
func (s *Service) log(c *call, e *entry.Entry) {
	s.awaitEntry(c, e)
	s.config.Log.Append(e)
}

func (s *Service) awaitEntry(c *call, e *entry.Entry) {
	e.Request, c.logged, s.logged = c, true, append(s.logged, c)
}

// Logged lists the tags of the requests that have no answer yet, and for which an entry stands or once stood.
func (s *Service) Logged() (tags []any) {
	listed := map[*call]bool{}
	for _, c := range slices.Concat(s.logged, s.waiting) {
		if (c.logged || c.recalled) && !c.done && c.tag != nil && !listed[c] {
			listed[c], tags = true, append(tags, c.tag)
		}
	}
	return tags
}

func callOf(e *entry.Entry) *call {
	c, _ := e.Request.(*call)
	return c
}

// Recall has the request behind an entry start again, because that entry may not be in the log any more.
func (s *Service) Recall(e *entry.Entry) {
	if c := callOf(e); c != nil {
		e.Request, c.logged, c.recalled = nil, false, true
		c.key, c.large, c.planning = 0, nil, planning{} // A payload belongs to one entry.
		s.waiting, s.changed = append(s.waiting, c), true
	}
}

// answer returns nil, so that a Request's try can end with it. The call may be nil.
func (s *Service) answer(c *call, a Answer) *problem.Error {
	if c == nil || c.done {
		return nil
	}
	c.done, a.Tag, a.Logged = true, c.tag, c.logged || c.recalled
	if c.planning.moot != nil {
		c.planning.moot.Store(true)
	}
	if x, isOwn := c.request.(*conversion); isOwn {
		x.end(s)
		return nil
	}
	if a.Reading == nil {
		a.FreshAt = s.config.Log.FreshAt()
	}
	s.out.Answers = append(s.out.Answers, a)
	return nil
}

func (s *Service) refuse(c *call, why *problem.Error) *problem.Error {
	return s.answer(c, Answer{Err: why})
}

// refuseOnceFresh is for refusals that news from another site might overturn.
func (s *Service) refuseOnceFresh(c *call, why *problem.Error) *problem.Error {
	if c.recalled && !s.config.Log.Writable() {
		return ErrRejoining // Another site may hold its entry, which the next view would then keep.
	}
	if s.sureFor(c) {
		return s.refuse(c, why)
	}
	return s.awaitNews(c, errUnsure)
}

// sureFor reports whether every entry committed before the call arrived is applied here. If not, it asks for a probe.
func (s *Service) sureFor(c *call) bool {
	if s.config.Log.SureAfter(c.arrived) {
		return true
	}
	s.probeFor(c)
	return false
}

func (s *Service) probeFor(c *call) {
	if !c.probed {
		c.probed, s.out.Probe = true, true
	}
}

// awaitNews waits for the other sites, unless none can be heard.
func (s *Service) awaitNews(c *call, why *problem.Error) *problem.Error {
	if s.config.Log.Heard() == 0 && s.now().Sub(c.arrived) >= s.config.Retry {
		return s.refuse(c, why)
	}
	return why
}

// awaitWritable is the try of a call that the log cannot take now.
func (s *Service) awaitWritable(c *call, why *problem.Error, wait bool) *problem.Error {
	if wait {
		return why
	}
	return s.refuse(c, why)
}
