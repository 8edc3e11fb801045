package past

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// HistoryQuery asks for a page of a document's changes. At leaves out all that came later. After may also be the Next of a page.
type HistoryQuery struct {
	docs.Choice
	Author   string
	Range    *docs.Range
	Refusals bool // also the suggestions that were rejected or outdated
	Runs     bool // a run of typing as one entry
	Limit    int

	MarkNames bool // for Author: see review.FromFile
}

// HistoryPage is newest first.
type HistoryPage struct {
	reviews.ReviewPage
	Next    string
	Entries []HistoryEntry
}

type HistoryEntry struct {
	reviews.Byline
	Tokens     int64           `json:"tokens"`
	Reason     string          `json:"reason,omitzero"`
	State      string          `json:"state" jsonschema:"applied, accepted, rejected or outdated"`
	DecidedBy  string          `json:"decided_by,omitzero" jsonschema:"who accepted or rejected it"`
	Rejection  string          `json:"rejection,omitzero" jsonschema:"why they rejected it, if they said"`
	Formatting bool            `json:"formatting,omitzero" jsonschema:"it changed the document's structure"`
	Truncated  bool            `json:"truncated,omitzero" jsonschema:"some of its words are left out"`
	Version    string          `json:"version" jsonschema:"the document just after it"`
	Edits      int             `json:"edits,omitzero" jsonschema:"with runs: how many edits this run of typing has"`
	Since      time.Time       `json:"since,omitzero" jsonschema:"with runs: the time of its first"`
	Patches    []history.Patch `json:"patches"`
}

// searchWithin ends a page early. It is enough for the range of a document with many millions of edits.
const searchWithin = time.Second

var (
	errBadCursor = problem.New(problem.BadRequest, "after must be the next of the page before, or a version")
)

// historyCursor is the Next of a page. Any site can go on from it.
type historyCursor struct {
	version string      // of the whole list
	next    mesh.Vector // the edits that are left
	reached mesh.Vector
	within  review.Range // of the text at reached
}

const cursorFormat = "%d.%d.%d.%d.%d.%d.%d.%d"

func (c historyCursor) String() string {
	return c.version + "." + fmt.Sprintf(cursorFormat, c.next[0], c.next[1], c.next[2], c.reached[0], c.reached[1], c.reached[2], c.within.From, c.within.To)
}

// parseHistoryCursor returns nil for a plain version.
func parseHistoryCursor(after string) (*historyCursor, error) {
	version, numbers, isCursor := strings.Cut(after, ".")
	if !isCursor {
		return nil, nil
	}
	c := &historyCursor{version: version}
	_, err := fmt.Sscanf(numbers, cursorFormat, &c.next[0], &c.next[1], &c.next[2], &c.reached[0], &c.reached[1], &c.reached[2], &c.within.From, &c.within.To)
	if err != nil || version == "" {
		return nil, errBadCursor
	}
	return c, nil
}

func (o *Ops) history(ctx context.Context, q HistoryQuery, ifReady bool) (HistoryPage, error) {
	request := replica.History{Doc: q.Doc, Fresh: q.Fresh, IfReady: ifReady, OrFromLog: q.Range == nil && !q.Refusals && !q.Runs}
	page, err := o.listHistory(ctx, q, request)
	if errors.Is(err, history.ErrNeedsIndex) {
		request.OrFromLog = false
		return o.listHistory(ctx, q, request)
	}
	return page, err
}

func (o *Ops) listHistory(ctx context.Context, q HistoryQuery, request replica.History) (page HistoryPage, err error) {
	came := time.Now()
	cursor, err := parseHistoryCursor(q.After)
	if err != nil {
		return page, err
	}
	if cursor != nil {
		q.At = cursor.version
	}
	if q.At != "" {
		q.After = q.At
	}
	request.After = q.After
	asOf, err := o.work.WithHistory(ctx, q.Caller, request, func(ctx context.Context, past *service.Past, r *history.Reader) error {
		r.MarkNames(q.MarkNames)
		listed, list := r.Version(), r.List
		if past.FromLog {
			listed, list = past.Indexed, r.ListFromLog
		}
		if q.At != "" {
			listed = past.After
		}
		query, err := o.historyQueryOf(ctx, q, cursor, listed, past, r)
		if err != nil {
			return err
		}
		found, err := list(query)
		page.Version, page.More, page.Bytes = past.NameOf(listed), found.More, found.Bytes
		if found.More {
			page.Next = historyCursor{page.Version, found.Next, found.Reached, found.Range}.String()
		}
		page.Entries = make([]HistoryEntry, len(found.Entries))
		for i, e := range found.Entries {
			page.Entries[i] = HistoryEntry{
				Byline: reviews.BylineOf(e.ID, e.Author, e.UnixMS), Tokens: e.Tokens, Reason: e.Reason, State: e.State.String(), DecidedBy: e.DecidedBy, Rejection: e.Rejection,
				Formatting: e.Formatting, Truncated: e.Truncated, Version: past.NameOf(e.Version), Patches: e.Patches, Edits: e.Edits,
			}
			if e.Edits > 0 {
				page.Entries[i].Since = time.UnixMilli(e.SinceMS).UTC()
			}
		}
		return err
	})
	err = o.work.KeepPage(ctx, q.Caller, &page, err)
	page.Staleness = came.Sub(asOf)
	return page, err
}

// historyQueryOf goes on with a cursor's range if the index passes that way, and otherwise takes the range back from the listed version again.
func (o *Ops) historyQueryOf(ctx context.Context, q HistoryQuery, cursor *historyCursor, listed mesh.Vector, past *service.Past, r *history.Reader) (history.Query, error) {
	deadline := time.Now().Add(searchWithin)
	query := history.Query{
		Author: q.Author, Refusals: q.Refusals, Runs: q.Runs, Within: listed, Limit: q.Limit, MaxBytes: heavy.PageBytes,
		Tired: func() bool { return time.Now().After(deadline) },
	}
	if cursor != nil {
		query.Within = cursor.next.Meet(listed)
	}
	if q.Range == nil {
		return query, nil
	}
	query.Range, query.RangeAt = new(review.Range(*q.Range)), listed
	query.Follow = func(later mesh.Vector) (review.Range, bool) { return o.followRange(ctx, q, past.NameOf(later)) }
	if cursor == nil || !listed.Includes(cursor.reached) {
		return query, nil
	}
	passed, err := r.Passed(cursor.reached)
	if passed {
		query.Range, query.RangeAt = &cursor.within, cursor.reached
	}
	return query, err
}

// followRange finds a query's range in a later version of the live text, if that still has both.
func (o *Ops) followRange(ctx context.Context, q HistoryQuery, later string) (place review.Range, known bool) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, Since: q.At, At: later})
	if err != nil {
		return place, false
	}
	view := a.Reading
	defer view.Text.Release()
	place.From, place.To = view.Text.Follow(view.Since, view.At, q.Range.From, q.Range.To)
	return place, q.Range.To <= view.Text.Len(view.Since)
}

func (p *HistoryPage) Pieces() []memory.Piece { return reviews.LongPage(p.Entries, p.Bytes) }

func (p *HistoryPage) Pack(w *wire.Writer, _ time.Time) { reviews.WritePage(w, p) }

func (p *HistoryPage) Unpack(r *wire.Reader, _ time.Time) { reviews.ReadPageInto(r, p) }
