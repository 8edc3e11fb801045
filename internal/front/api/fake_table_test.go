package api

import (
	"cmp"
	"context"
	"io"
	"math"
	"time"

	"quillmesh.dev/quillmesh/internal/core/doclist"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/follow"
	"quillmesh.dev/quillmesh/internal/ops/past"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/ops/search"
	"quillmesh.dev/quillmesh/internal/ops/sheets"
	"quillmesh.dev/quillmesh/internal/ops/spend"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/ops/watch"
	"quillmesh.dev/quillmesh/internal/ops/word"
)

type (
	Watcher = watch.Watcher
	none    = dispatch.None
)

// fake is a node with the operations that these tests stand in for. Any other operation fails with 500.
type fake interface {
	Node
	gateway.Pool

	Create(ctx context.Context, doc string) (docs.Created, error)
	List(ctx context.Context, prefix, after string, limit int) ([]string, error)
	Summaries(ctx context.Context, names []string) ([]docs.Summary, error)
	Erase(ctx context.Context, doc string) error
	Edit(ctx context.Context, edit docs.Edit) (docs.Ack, error)
	Edits(ctx context.Context, edits []docs.Edit) []docs.Outcome
	Staleness(ctx context.Context, doc string, fresh bool) (time.Duration, error)
	Read(ctx context.Context, read docs.Read) (docs.Text, error)
	Inspect(ctx context.Context, q docs.Inspection) (docs.Inspected, error)
	Watch(ctx context.Context, doc, since string) (Watcher, error)
	WatchRange(ctx context.Context, doc string, watch watch.RangeWatch) (Watcher, error)
	CatchUp(ctx context.Context, q docs.CatchUp) (docs.CaughtUp, error)
	Propose(ctx context.Context, p reviews.Proposal) (reviews.Proposed, error)
	Decide(ctx context.Context, d reviews.Decision) (reviews.Decided, error)
	Suggestions(ctx context.Context, q reviews.ReviewListing) (reviews.Suggestions, error)
	Conflicts(ctx context.Context, q reviews.ReviewListing) (reviews.Conflicts, error)
	Comment(ctx context.Context, c reviews.Comment) (docs.Ack, error)
	Amend(ctx context.Context, a reviews.Amendment) (docs.Ack, error)
	Resolve(ctx context.Context, r reviews.Resolution) (docs.Ack, error)
	Comments(ctx context.Context, q reviews.ReviewListing) (reviews.Comments, error)
	IsReused(ctx context.Context, r past.OldReplace) (bool, error)
	History(ctx context.Context, q past.HistoryQuery) (past.HistoryPage, error)
	ReadPast(ctx context.Context, read past.PastRead) (docs.Text, error)
	Restore(ctx context.Context, r past.Restoration) (docs.Ack, error)
	Revert(ctx context.Context, r past.Reversion) (past.Reverted, error)
	ImportWord(ctx context.Context, doc string, author docs.Author, file []byte, markNames bool) (word.Imported, error)
	ExportWord(ctx context.Context, q word.WordExport) (word.WordFile, error)
	Pool(ctx context.Context, day time.Time) (tokens.Pool, error)
	SetLimit(ctx context.Context, limit int64) error
	Charges(ctx context.Context, day time.Time, visit func(tokens.Charge) error) error
	Reserve(ctx context.Context, r tokens.Reservation) (tokens.Hold, error)
	Release(ctx context.Context, doc, hold, owner string) error
	Holds(ctx context.Context, query tokens.HoldQuery) (tokens.HoldPage, error)
	ReleaseHoldsOf(ctx context.Context, chosen func(tokens.Holder) bool)
	Retire(ctx context.Context, site string) error
	Override(ctx context.Context, site string) error
	Drain(ctx context.Context, drain bool) error
	CopyDisk(ctx context.Context, w io.Writer) error
}

// fakeList is a Policy with the changes that operations make to it.
type fakeList interface {
	Policy
	Revoke(context.Context, auth.Revocation) (seen bool, err error)
	Change(context.Context, access.Change) error
	RevokedSinceVersion01(name string) bool
}

func (r *rig) list() fakeList { return fakePolicy{r.node} }

func findsNothing[T any](context.Context, sheets.Query) (a sheets.Answer[T], _ error) { return a, nil }

// quietStream has no events.
type quietStream struct{}

func (quietStream) Wake() <-chan struct{} { return nil }
func (quietStream) Close()                {}
func (quietStream) Take(context.Context) (follow.Page, error) {
	return follow.Page{Next: func() string { return "c1" }, AsOf: time.Now()}, nil
}

func newServer(ctx context.Context, n fake, options Options) *server {
	t := dispatch.NewTable(nil)
	s := assemble(ctx, n, t, n, options)
	docs.CreateOp.Substitute(t, n.Create)
	docs.SummariesOp.Substitute(t, n.Summaries)
	docs.EditOp.Substitute(t, n.Edit)
	docs.ReadOp.Substitute(t, n.Read)
	docs.InspectOp.Substitute(t, n.Inspect)
	docs.CatchUpOp.Substitute(t, n.CatchUp)
	reviews.ProposeOp.Substitute(t, n.Propose)
	reviews.DecideOp.Substitute(t, n.Decide)
	reviews.SuggestionsOp.Substitute(t, n.Suggestions)
	reviews.ConflictsOp.Substitute(t, n.Conflicts)
	reviews.CommentOp.Substitute(t, n.Comment)
	reviews.AmendOp.Substitute(t, n.Amend)
	reviews.ResolveOp.Substitute(t, n.Resolve)
	reviews.CommentsOp.Substitute(t, n.Comments)
	past.IsReusedOp.Substitute(t, n.IsReused)
	past.HistoryOp.Substitute(t, n.History)
	past.ReadPastOp.Substitute(t, n.ReadPast)
	past.RestoreOp.Substitute(t, n.Restore)
	past.RevertOp.Substitute(t, n.Revert)
	sheets.ViewOp.Substitute(t, findsNothing)
	sheets.StylesOp.Substitute(t, findsNothing)
	sheets.SliceOp.Substitute(t, findsNothing)
	sheets.ToCheckOp.Substitute(t, findsNothing)
	sheets.ClauseOp.Substitute(t, func(context.Context, sheets.ClauseQuery) (sheets.Answer[sheets.Clause], error) {
		return sheets.Answer[sheets.Clause]{Of: docs.Text{AsOf: time.Now()}, Found: sheets.Clause{Paragraphs: []sheets.Paragraph{{}}}}, nil
	})
	sheets.EditOp.Substitute(t, func(context.Context, sheets.Edit) (sheets.Edited, error) {
		return sheets.Edited{Proposed: reviews.Proposed{Ack: docs.Ack{Version: "v1"}, State: reviews.Applied}}, nil
	})
	docs.SummariesForOp.Substitute(t, func(ctx context.Context, q docs.SummaryQuery) ([]docs.Summary, error) {
		return n.Summaries(ctx, q.Docs)
	})
	docs.SeenOp.Substitute(t, answersNothing[docs.Seen, string])
	docs.SetSeenOp.Substitute(t, answersNothing[docs.Seen, string])
	follow.PageOp.Substitute(t, func(ctx context.Context, _ follow.Query) (follow.Page, error) { return quietStream{}.Take(ctx) })
	search.WordsOp.Substitute(t, answersNothing[search.Query, search.Hits])
	search.NeedsOp.Substitute(t, answersNothing[search.Needs, search.Names])
	search.OpenOp.Substitute(t, func(context.Context, []string) (search.Counts, error) { return search.Counts{IsOff: true}, nil })
	follow.AnnounceOp.Substitute(t, answersNothing[string, none])
	follow.StreamOp.Substitute(t, func(context.Context, follow.Query) (follow.Stream, error) { return quietStream{}, nil })
	tokens.PoolOp.Substitute(t, n.Pool)
	tokens.ChargedDaysOp.Substitute(t, func(context.Context, struct{}) ([]time.Time, error) { return nil, nil })
	tokens.MonthOp.Substitute(t, answersNothing[time.Time, tokens.Month])
	tokens.CapUseOp.Substitute(t, answersNothing[[]string, tokens.CapUse])
	tokens.HoldsOp.Substitute(t, n.Holds)
	word.ExportOp.Substitute(t, n.ExportWord)
	word.PrintoutOp.Substitute(t, func(context.Context, docs.Choice) (word.WordFile, error) {
		return word.WordFile{Bytes: []byte(`{"sections":[],"objects":{},"pictures":{}}`)}, nil
	})
	tokens.ReserveOp.Substitute(t, n.Reserve)

	docs.ListOp.Substitute(t, func(ctx context.Context, q docs.ListQuery) ([]string, error) {
		return n.List(ctx, q.Prefix, q.After, q.Limit)
	})
	docs.FindOp.Substitute(t, func(ctx context.Context, q doclist.Query) (found docs.Found, _ error) {
		names, err := n.List(ctx, "", "", math.MaxInt)
		summaries, lastErr := n.Summaries(ctx, names)
		shard := doclist.Shard{Index: doclist.Index{Disk: kvtest.NewDisk(), Records: func(kv.Reader, string, func(doclist.Entry) bool) error { return nil }}}
		for _, s := range summaries {
			shard.Unsaved = append(shard.Unsaved, doclist.Entry{Name: s.Name, Title: s.Title, ChangedMS: s.ChangedMS})
		}
		search := doclist.NewSearch(q, ctx.Err)
		err = cmp.Or(err, lastErr, search.Add(&shard))
		return docs.Found{Entries: search.Found()}, err
	})
	docs.EditsOp.Substitute(t, func(ctx context.Context, q []docs.Edit) ([]docs.Outcome, error) { return n.Edits(ctx, q), nil })
	docs.StalenessOp.Substitute(t, func(ctx context.Context, q docs.StalenessQuery) (time.Duration, error) {
		return n.Staleness(ctx, q.Doc, q.Fresh)
	})
	word.SendOp.Substitute(t, answersNothing[word.Sending, word.Sent])
	word.ReceiveOp.Substitute(t, answersNothing[word.Receiving, word.Received])
	word.NextTurnOp.Substitute(t, answersNothing[word.Sending, word.WordFile])
	word.TurnFileOp.Substitute(t, answersNothing[word.TurnFile, word.WordFile])
	word.TurnsOp.Substitute(t, answersNothing[docs.Choice, word.Turns])
	word.RecogniseOp.Substitute(t, answersNothing[word.Receiving, word.Recognised])
	word.CounterOp.Substitute(t, answersNothing[word.Counter, docs.Ack])
	word.ImportOp.Substitute(t, func(ctx context.Context, q word.WordImport) (word.Imported, error) {
		return n.ImportWord(ctx, q.Doc, q.Author, q.File, q.MarkNames)
	})
	watch.WatchOp.Substitute(t, func(ctx context.Context, q watch.Query) (Watcher, error) {
		if q.Range != nil {
			return n.WatchRange(ctx, q.Doc, *q.Range)
		}
		return n.Watch(ctx, q.Doc, q.Since)
	})
	tokens.ChargesOp.Substitute(t, func(ctx context.Context, q tokens.LedgerQuery) (none, error) {
		return none{}, n.Charges(ctx, q.At, q.Visit)
	})
	tokens.SpendOp.Substitute(t, func(ctx context.Context, q tokens.SpendQuery) (spend.Page, error) {
		return q.Page(func(day time.Time, _ *spend.Documents, visit func(spend.Key, spend.Charges)) error {
			return n.Charges(ctx, day, func(charge tokens.Charge) error {
				if key, charges, wanted := q.Row(charge, 1); wanted {
					visit(key, charges)
				}
				return nil
			})
		})
	})
	tokens.ReleaseOp.Substitute(t, func(ctx context.Context, q tokens.HoldRelease) (none, error) {
		return none{}, n.Release(ctx, q.Doc, q.Handle, q.Owner)
	})
	admin.EraseOp.Substitute(t, func(ctx context.Context, q admin.Erasure) (none, error) { return none{}, n.Erase(ctx, q.Doc) })
	admin.SettingOp.Substitute(t, func(_ context.Context, q admin.SettingQuery) (admin.Setting, error) {
		budget := tokens.Budget{Limits: tokens.Limits{Doc: 5000, Agent: tokens.NoLimit}, Day: fakeDay}
		summaries, err := n.Summaries(context.Background(), []string{q.Doc})
		read := admin.Setting{ETag: "1", Budget: budget}
		if len(summaries) > 0 {
			read.Summary = summaries[0]
		}
		return read, err
	})
	admin.ChangeSettingOp.Substitute(t, func(ctx context.Context, q admin.SettingChange) (_ admin.Setting, err error) {
		if q.Kind == setting.Limit {
			err = n.SetLimit(ctx, q.Value.Numbers[0])
		}
		return admin.Setting{ETag: "2"}, err
	})
	admin.RetireOp.Substitute(t, func(ctx context.Context, q string) (none, error) { return none{}, n.Retire(ctx, q) })
	admin.OverrideOp.Substitute(t, func(ctx context.Context, q string) (none, error) { return none{}, n.Override(ctx, q) })
	admin.FormatOp.Substitute(t, func(context.Context, int) (none, error) { return none{}, nil })
	admin.DrainOp.Substitute(t, func(ctx context.Context, q bool) (none, error) { return none{}, n.Drain(ctx, q) })
	admin.CopyDiskOp.Substitute(t, func(ctx context.Context, q io.Writer) (none, error) { return none{}, n.CopyDisk(ctx, q) })
	admin.ChangeRuleOp.Substitute(t, func(ctx context.Context, q admin.PolicyRequest) (admin.PolicyOutcome, error) {
		if q.Setting != nil { // Matters are tested on real nodes.
			return admin.PolicyOutcome{Outcome: policy.Outcome{Confirmed: true}}, nil
		}
		return admin.PolicyOutcome{Outcome: policy.Outcome{Confirmed: true}}, s.policy.(fakeList).Change(ctx, *q.Change)
	})
	admin.ReopenOp.Substitute(t, func(context.Context, admin.PolicyRequest) (admin.PolicyOutcome, error) {
		return admin.PolicyOutcome{Outcome: policy.Outcome{Confirmed: true}}, nil
	})
	admin.RevokeOp.Substitute(t, func(ctx context.Context, q admin.PolicyRequest) (admin.PolicyOutcome, error) {
		seen, err := s.policy.(fakeList).Revoke(q.On(ctx), q.Revocation)
		return admin.PolicyOutcome{Outcome: policy.Outcome{Confirmed: true, Seen: seen, Revocation: q.Revocation}}, err
	})
	return s
}

func answersNothing[Q, A any](context.Context, Q) (nothing A, _ error) { return nothing, nil }
