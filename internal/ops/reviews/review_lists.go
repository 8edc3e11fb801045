package reviews

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
)

// ReviewListing asks for a page of a document's suggestions, comments or conflicts. It chooses a version as a Read does.
type ReviewListing struct {
	Doc         string
	After, At   string
	Fresh       bool
	Caller      string // whose other heavy work this may have to wait for
	Skip, Limit int
	Range       review.Range // in which they begin
	Author      string       // of suggestions, if it is set
	Untracked   bool         // only the suggestions that the other side did not track
	Words       string       // only those that would insert these
	OnlyOpen    bool         // as in a review.Page
	MarkNames   bool         // likewise
	Reaching    bool         // likewise

	ChecksStructure bool `json:",omitzero"` // of the first conflict

	ofConflicts bool // is set at the host
}

// ReviewPage says where a page of such a list is from.
type ReviewPage struct {
	Version   string
	Staleness time.Duration
	More      bool
	Bytes     int // about, of its text
}

// Arrived is for a staleness that counts back from when the question came, and may be negative.
// It adds the time of the whole call, which gives a bound whichever node answered.
func (p *ReviewPage) Arrived(asked time.Time) { p.Staleness += time.Since(asked) }

type Suggestions struct {
	ReviewPage
	List []Suggestion
}

type Comments struct {
	ReviewPage
	List []Thread
}

// Byline says who made a suggestion or a remark, and when.
type Byline struct {
	ID     string    `json:"id"`
	Author string    `json:"author"`
	Agent  bool      `json:"agent"`
	Time   time.Time `json:"time"`
}

// BylineOf leaves out a time that RFC 3339 cannot write, such as a build of format 8 may have taken from a Word file.
func BylineOf(id string, author docs.Author, unixMS int64) Byline {
	if year := time.UnixMilli(unixMS).UTC().Year(); year < 0 || year > 9999 {
		unixMS = 0
	}
	return Byline{id, author.Name, author.Agent, time.UnixMilli(unixMS).UTC()}
}

type Suggestion struct {
	Byline
	State     State             `json:"state" jsonschema:"pending, or outdated if its words have changed"`
	Reason    string            `json:"reason"`
	Patches   []SuggestedPatch  `json:"patches"`
	At        int               `json:"at,omitzero" jsonschema:"where to show an outdated one that has no patches, such as a notice"`
	Theirs    bool              `json:"theirs,omitzero" jsonschema:"it came in the other side's reply to a turn"`
	Untracked bool              `json:"untracked,omitzero" jsonschema:"they made it without tracking it"`
	On        *Beneath          `json:"on,omitzero" jsonschema:"it deletes some of another suggestion's new words, and its own patch is empty"`
	Part      string            `json:"part,omitzero" jsonschema:"footnote, endnote, header or footer, if it lies in one. Its patch then quotes the words of that, and at is only where to show it"`
	In        *InPart           `json:"in,omitzero"`
	Formats   []SuggestedFormat `json:"formats,omitempty"`
	Objects   []SuggestedObject `json:"objects,omitempty"`
	Cut       bool              `json:"cut,omitzero" jsonschema:"some of its slices, formats or objects are left out"`
}

type SuggestedPatch struct {
	At     int              `json:"at"`
	Old    string           `json:"old"`
	New    string           `json:"new"`
	Slice  *operation.Slice `json:"slice,omitzero" jsonschema:"the new words with their structure, if the suggestion states any"`
	Labels []string         `json:"labels,omitempty" jsonschema:"if it only adds paragraphs, the number or bullet that each would have if it were accepted now"`
}

type Reply struct {
	Byline
	Text     string `json:"text"`
	External bool   `json:"external" jsonschema:"it goes to the other side in a Word file; a reply only if its comment does"`
	FromFile bool   `json:"from_file" jsonschema:"it came in a Word file, so nobody can reword or delete it"`
	Revision int    `json:"revision" jsonschema:"how often its author has changed it"`
	InDoubt  bool   `json:"in_doubt,omitzero" jsonschema:"its file may have been another deal's, so any person may say whether it is external"`

	Mentions []string `json:"mentions,omitempty"`
}

type Thread struct {
	Reply
	From       int     `json:"from"`
	To         int     `json:"to" jsonschema:"equal to from once its words are gone"`
	Unsure     bool    `json:"unsure,omitzero" jsonschema:"its range is a guess: it is from before 0.3, and may be on other words, or empty though some of its own are left"`
	Quote      string  `json:"quote" jsonschema:"the words as its author saw them, cut to 16,384 characters"`
	Resolved   bool    `json:"resolved"`
	ResolvedBy string  `json:"resolved_by,omitzero"`
	Replies    []Reply `json:"replies"`
}

func (q *ReviewListing) page() review.Page {
	return review.Page{Within: q.Range, Reaching: q.Reaching, Skip: q.Skip, Limit: q.Limit, OnlyOpen: q.OnlyOpen, MarkNames: q.MarkNames, MaxBytes: heavy.PageBytes}
}

// ReadReview is readPage for a list that is made of pins.
func (o *Ops) ReadReview(ctx context.Context, q ReviewListing, list func(review.Text, *review.Page)) (ReviewPage, error) {
	return o.readPage(ctx, q, func(f *text.Frozen, at mesh.Vector, page *ReviewPage) {
		filled := q.page()
		list(review.FrozenTextOf(f, at), &filled)
		page.More, page.Bytes = filled.More, filled.Bytes
	})
}

// readPage runs fill on the chosen version, as heavy work of the caller's.
func (o *Ops) readPage(ctx context.Context, q ReviewListing, fill func(*text.Frozen, mesh.Vector, *ReviewPage)) (ReviewPage, error) {
	came := time.Now()
	ctx, cancel := context.WithTimeout(ctx, node.ReadWithin)
	defer cancel()
	a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, After: q.After, At: q.At, Fresh: q.Fresh, Brief: true, Conflicts: q.ofConflicts})
	if err != nil {
		return ReviewPage{}, node.InTime(err)
	}
	defer a.Reading.Text.Release()
	page := ReviewPage{Version: a.Version, Staleness: came.Sub(o.node.TimeOf(a.FreshAt))}
	freeSlot, err := o.work.TakeSlot(ctx, q.Caller)
	defer freeSlot()
	if err == nil {
		fill(a.Reading.Text, a.Reading.At, &page)
	}
	return page, err
}

func (o *Ops) suggestionsHere(ctx context.Context, q ReviewListing) (result Suggestions, err error) {
	result.ReviewPage, err = o.readPage(ctx, q, func(f *text.Frozen, at mesh.Vector, page *ReviewPage) {
		filled, version := q.page(), stored.At(f, at)
		if q.Untracked || q.Words != "" {
			filled.Only = func(s *review.Suggestion) bool {
				return (!q.Untracked || s.IsUntracked()) && (q.Words == "" || s.Inserts(q.Words))
			}
		}
		var additions []read.Addition
		for _, s := range review.FrozenTextOf(f, at).Suggestions(&filled, q.Author) {
			item := itemOf(s)
			if part := s.Part(); part != nil {
				item.quote(ctx, part, version.Sheet(), s.Span().From)
				filled.Bytes += 2*len(item.In.Text) + len(item.Patches[0].New)
			} else if s.HasStructure() && !s.Outdated {
				if item.Cut = version.IsOfFormat11() || ctx.Err() != nil; !item.Cut {
					item.describe(s, version.Sheet(), q.Doc)
				}
			}
			item.quoteWholeNote(s, version)
			if item.addsParagraphs() && !version.IsOfFormat11() && ctx.Err() == nil {
				additions = append(additions, item.additions(s, version.Sheet())...)
			}
			result.List = append(result.List, item)
		}
		if len(additions) > 0 {
			read.Number(version.Sheet(), additions)
		}
		page.More, page.Bytes = filled.More, filled.Bytes
	})
	return result, o.work.KeepPage(ctx, q.Caller, &result, err)
}

func (o *Ops) commentsHere(ctx context.Context, q ReviewListing) (result Comments, err error) {
	replyOf := func(m review.Remark) Reply {
		return Reply{BylineOf(m.ID, m.Author, m.UnixMS), m.Text, m.External, m.IsFromFile(), m.Revision, m.InDoubt, m.Mentions}
	}
	result.ReviewPage, err = o.ReadReview(ctx, q, func(t review.Text, page *review.Page) {
		for _, c := range t.Comments(page) {
			item := Thread{Reply: replyOf(c.Remark), From: c.From, To: c.To, Unsure: c.IsUnsure, Quote: c.Quote, Resolved: c.Resolved, ResolvedBy: c.ResolvedBy}
			for _, reply := range c.Replies {
				item.Replies = append(item.Replies, replyOf(reply))
			}
			result.List = append(result.List, item)
		}
	})
	return result, o.work.KeepPage(ctx, q.Caller, &result, err)
}
