package service

import (
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/doclist"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Request is one of *Edit, *Import, *Verdict, *Create, *Read, *Glance, *History, *Staleness, *Barrier, *List, *Summaries, *Changes, *Announce, *Seen, *Ledger, *Totals, *CapUse, *Closed, *Holds, *PoolRequest, *Get, *Set, *Erase, *Lapsed and *Decisions.
// Each gets exactly one Answer, within Config.Patience, unless the replica is thrown away.
type Request interface {
	// try answers the request or logs an entry for it, and returns nil;
	// or returns the error to give if the request's patience ends first.
	try(s *Service, c *call) *problem.Error
	// documents names those that try looks at.
	documents() []string
}

// Guarded is a request whose sender may lose the right to it while it waits. Nothing is logged for it once Lapsed, which must be quick, says so.
type Guarded struct {
	Request
	Lapsed func() bool
	Lease  Lease // may be nil
}

// Lease is the time in which a request that another node has forwarded may be logged.
type Lease interface {
	// Holds must be quick.
	Holds() (holds, mayBeRenewed bool)
}

// Edit changes a document. The caller has checked its form: ID, UTF-8, and the order of its patches.
type Edit struct {
	Doc, ID  string
	Base     string
	Tokens   int64
	Hold     string // the ID of the pool.Hold that it settles, or a model call's Receipt, if any
	Author   text.Author
	Reason   string // why, for the history
	Patches  []text.Patch
	Pins     []text.Pin
	Unpins   []text.Unpin
	Settles  *text.Settlement
	Proposal *text.Proposal // only a decision has one
	Retypes  bool
	Values   *text.Values
	Before   string
	// IsPlanned says that the edit states its whole result. Otherwise its patches are plain, and the rule for those gives it its Values and Before.
	IsPlanned bool
	// IsComparison says that its plain patches come from comparing two texts, so that the rule is to take all between the first and the last as written anew.
	IsComparison bool
	// TakesBack is set by a restore, and logged as document.FactTakesBack.
	TakesBack string
	// Mentions are those of a comment or a reply, for its followers. They need wire.Events.
	Mentions []string
	// Digest is set for a suggestion or a comment. Their pins hold a time, and so differ between copies of one request.
	// It is a hash of that request, and takes the place of the base and the body in telling a retry from another edit.
	Digest string
	// Names is the IDs of the suggestions that a revert is about to make. It is refused if any is in use.
	Names []string
	// Absent is the sites that might give a copy of it other patches. It is logged only in a view without them.
	Absent mesh.SiteSet
	// Closes is the ID of the suggestion whose place a counter-proposal takes.
	Closes string
	// Connection is a hash of the one that it came by. Under overload it tells apart the senders of IDs that name no writer.
	Connection uint32
}

// Unmade is the one patch of an edit whose body could not be made, and that is sent only to be recognised as a retry.
// It lies beyond any text, so no build can apply it.
var Unmade = text.Patch{At: math.MaxInt32, Delete: 1}

func (edit *Edit) isUnmade() bool { return len(edit.Patches) == 1 && edit.Patches[0] == Unmade }

// asks reports whether the edit adds a request for the deciding site.
func (edit *Edit) asks() bool {
	return slices.ContainsFunc(edit.Pins, func(p text.Pin) bool { return review.RequestKinds.Has(p.Kind) })
}

func (edit *Edit) setBody(body *text.Edit) {
	edit.Patches, edit.Pins, edit.Unpins, edit.Settles = body.Patches, body.Pins, body.Unpins, body.Settles
	edit.Values, edit.Before, edit.Proposal, edit.Retypes = body.Values, body.Before, body.Proposal, body.Retypes
}

// body is what the edit changes.
func (edit *Edit) body() *text.Edit {
	return &text.Edit{Patches: edit.Patches, Pins: edit.Pins, Unpins: edit.Unpins, Settles: edit.Settles, Values: edit.Values, Before: edit.Before, Proposal: edit.Proposal, Retypes: edit.Retypes}
}

// Read asks for a Reading of a document. A watcher that starts at a version sets Since.
type Read struct {
	Doc              string
	After, At, Since string
	Fresh            bool
	Brief            bool // wait for other sites for only half the usual time
	// ForWatch waits for other sites for only a third of the usual time, since a watcher must hear something every second.
	ForWatch bool
	// ForEdit says that At or Since is the base of an edit. If it is held only in compact form, the document decodes it, as it must for that edit.
	// Other readers decode it apart, so that no edit waits for them.
	ForEdit bool
	// Conflicts says that the reader will list some, or find one. The document decodes their details if it must, since a settlement is likely to follow.
	Conflicts bool
	Bare      bool // only the version is wanted, so the Reading has no Text
	// Checked waits, unless At is set, until what raced with formatting has been listed. A cut-off site does not wait.
	Checked bool
	// Plain says that the words themselves are wanted, which may never be older than another site has shown.
	Plain bool
}

// Staleness asks only for the FreshAt that every Answer has. With Fresh, it waits as a Brief and Fresh Read does.
type Staleness struct {
	Fresh bool
	// Since, if it is set, ends that wait as soon as this site has all that was acknowledged by then.
	Since mesh.Instant
}

// List asks for up to Limit of this shard's documents that begin with Prefix and sort beyond After.
type List struct {
	Prefix, After string
	Limit         int
	System        bool // include names that hold a '~'
}

// Summaries asks for the titles and times of those of some documents that this shard has.
type Summaries struct {
	Docs   []string
	Reader string // if it is set, they say what that person has not seen
}

// Search asks for what a search of the list needs of this shard, and leaves the work to the caller.
type Search struct{}

// Ledger asks for this shard's charges of one day.
type Ledger struct{ Day pool.Day }

// Totals asks for this shard's part of one day's totals.
type Totals struct{ Day pool.Day }

// Holds asks for this shard's open holds.
type Holds struct{}

// PoolRequest reserves or releases tokens, or makes or reports a debt.
type PoolRequest struct {
	pool.Request
	Doc    string // if set, the request is refused unless this document exists
	OfCall bool   // a Release names a model call, so a site that knows of no such debt must make sure
}

// Answer ends a request. Which fields are set depends on the request.
type Answer struct {
	Tag any // as given to Submit
	Err *problem.Error
	// FreshAt is when the state that answered, or a Read's text, was last known to hold every acknowledged edit.
	FreshAt mesh.Instant

	Version   string
	Tokens    int64
	Day       pool.Day
	DayKnown  bool
	Duplicate bool // an edit's ID was known, or a document existed
	Logged    bool // an entry was logged for the request
	// Uncounted means that a duplicate was charged, and that its record no longer says how much, or on which day.
	Uncounted bool
	Overlap   bool
	ToCheck   int // what a plain edit added to that list

	ETag     string // a setting's version, without quotation marks
	Value    setting.Value
	CheckUse bool // nothing was done: see Set.UseChecked

	Undecided  bool         // see Lapsed
	Dropped    mesh.SiteSet // likewise
	Verdicts   []review.Act
	IDsGivenUp bool // an override may have given up some of the document's, and so some of its Verdicts

	ChangePage *ChangePage
	Glimpse    *Glimpse

	Reading    *Reading
	Past       *Past
	Docs       []string
	Summaries  []document.Summary
	Searchable *doclist.Shard
	Charges    *dedup.Ledger
	Totals     pool.Totals
	Hold       *pool.Hold // after a reservation
	Receipt    string     // if that is a debt: what an edit gives as its Hold
	Holds      *pool.HoldList
	Erased     []string // see ErasedWithHolds
	Budget     *pool.BudgetUse
	CapUse     *pool.CapUse
	IsClosed   bool
}

// Reading is a document at one moment. It may be used on any goroutine.
// Edits are cheaper once its Text has been released.
type Reading struct {
	Text  *text.Frozen
	At    mesh.Vector // the version to show, which Answer.Version names
	Since mesh.Vector // of Read.Since
	// OldestBase is included in every base that an edit may still have.
	OldestBase mesh.Vector
	// Timeline is the shard's present one. The vectors of two readings can be compared only if they share it.
	Timeline document.Timeline

	secret Secret
}

// KeyOf is the key of an edit that has a Digest, and so that of its plan.
func (v *Reading) KeyOf(edit *Edit) uint64 {
	s := signer{secret: v.secret}
	return s.key(edit, mesh.Vector{})
}

// Open opens the version to show.
func (v *Reading) Open() *stored.Version { return stored.At(v.Text, v.At) }

// KeysOf returns the keys by which the text may know an edit, whether or not that has been applied.
// One with a Digest is an edit of structure, or else a suggestion, whose words are written by its acceptance.
func (v *Reading) KeysOf(edit *Edit) ([]uint64, error) {
	s := signer{secret: v.secret}
	base, ok := s.parse(edit.Doc, edit.Base)
	if !ok {
		return nil, errForged
	}
	if edit.Digest != "" {
		return append(s.keysOfDecision(s.acceptanceOf(edit)), s.key(edit, base.Vector)), nil
	}
	return []uint64{s.key(edit, base.Vector)}, nil
}
