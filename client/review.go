package client

import (
	"context"
	"crypto/rand"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"time"

	"quillmesh.dev/quillmesh/client/rest"
)

// Mode says how an edit meets the changes that its author has not seen.
type Mode string

const (
	Merge       Mode = "merge"        // It is applied at once. This is the default.
	Suggest     Mode = "suggest"      // It waits for a person.
	IfUnchanged Mode = "if_unchanged" // It is applied unless its words have changed since its base.
)

// State is what has become of an edit. Only one that is applied has changed the text.
type State string

const (
	StateApplied  State = "applied"
	StatePending  State = "pending"
	StateOutdated State = "outdated"
	StateRejected State = "rejected"
)

// Wording is a range of a document, and its text.
type Wording = rest.Wording

// Byline says who made a suggestion or a remark, and when.
type Byline struct {
	ID     string    `json:"id"`
	Author string    `json:"author"`
	Agent  bool      `json:"agent"`
	Time   time.Time `json:"time"`
}

// Suggestion is an edit that waits for a person.
type Suggestion struct {
	Byline
	State   State            `json:"state"`
	Reason  string           `json:"reason"`
	Patches []SuggestedPatch `json:"patches"`
	// At says where an outdated one belongs that has no patches, such as a notice.
	At int `json:"at,omitempty"`
	// Theirs is true if it came in the other side's reply to a turn, and Untracked if they had not tracked it.
	Theirs    bool `json:"theirs,omitempty"`
	Untracked bool `json:"untracked,omitempty"`
	// On is set if it deletes some of another suggestion's new words. Its own patch is then empty.
	On *Beneath `json:"on,omitempty"`
	// Part is "footnote", "endnote", "header" or "footer" if it lies in one. Its one patch then quotes the words of that, and not of the text.
	Part string  `json:"part,omitempty"`
	In   *InPart `json:"in,omitempty"`
	// Formats and Objects are what it changes besides the words.
	Formats []SuggestedFormat `json:"formats,omitempty"`
	Objects []SuggestedObject `json:"objects,omitempty"`
	// Cut means that some of those are left out.
	Cut bool `json:"cut,omitempty"`
}

// InPart has a suggestion's old words with some of those around them, and the offset at which they begin there. ID is that of the note.
type InPart = rest.InPart

// Beneath names the words that begin at an offset in another suggestion's new ones.
type Beneath = rest.Beneath

// SuggestedFormat has the keys that change in the look of some words, or in the paragraph that ends at From. An empty value removes one.
type SuggestedFormat struct {
	From      int               `json:"from"`
	To        int               `json:"to"`
	Look      map[string]string `json:"look,omitempty"`
	Paragraph map[string]string `json:"paragraph,omitempty"`
}

// SuggestedObject is a note, a picture, a link or the like.
type SuggestedObject = rest.SuggestedObject

type SuggestedPatch struct {
	At  int    `json:"at"`
	Old string `json:"old"`
	New string `json:"new"`
	// Slice is New with its structure, if the suggestion states any.
	Slice *Slice `json:"slice,omitempty"`
}

// Remark is a comment or a reply.
type Remark struct {
	Byline
	Text string `json:"text"`
	// External means that it goes to the other side in a Word file. A reply goes only if its comment does.
	External bool `json:"external"`
	FromFile bool `json:"from_file"`         // it came in a Word file, so nobody can reword or delete it
	Revision int  `json:"revision"`          // how often its author has changed it
	InDoubt  bool `json:"in_doubt,omitzero"` // its file may have been another deal's, so any person may set External

	Mentions []string `json:"mentions,omitempty"`
}

// Comment is a remark about a range, which is empty once its words are gone.
type Comment struct {
	Remark
	From       int      `json:"from"`
	To         int      `json:"to"`
	Unsure     bool     `json:"unsure,omitzero"` // the range is a guess, as only that of a comment from before 0.3 can be
	Quote      string   `json:"quote"`
	Resolved   bool     `json:"resolved"`
	ResolvedBy string   `json:"resolved_by,omitempty"`
	Replies    []Remark `json:"replies"`
}

// Conflict is a place where edits met that had not seen each other.
type Conflict struct {
	ID       string  `json:"id"`
	From     int     `json:"from"`
	To       int     `json:"to"`
	Original string  `json:"original"`
	Rivals   []Rival `json:"rivals"`
	// Wordings are what to choose from when settling.
	Wordings []SideWording `json:"wordings"`
	// Cut means that words may be missing from Original, a wording or a rival's Text. Settling with those would delete them.
	Cut bool `json:"cut,omitzero"`
}

// Rival is what one of those edits inserted.
type Rival struct {
	ID     string `json:"id"`
	Author string `json:"author"`
	Text   string `json:"text"`
}

// SideWording is a conflict's whole range, as it would read had only one side written. A side is one author's edits, each based on the one before.
type SideWording = rest.ConflictWording

// Page is part of a list. All the pages of a list show the same version, to which their offsets refer.
type Page[T any] struct {
	Items   []T
	Version string
	Stale   bool
}

// pageHead is what the answers of all such lists have.
type pageHead struct {
	Version string `json:"version"`
	Stale   bool   `json:"stale"`
	Next    string `json:"next"`
}

func (h *pageHead) head() *pageHead { return h }

// pages yields a list's pages until the last, or an error. Items takes them out of an answer of type A.
func pages[A any, T any, P interface {
	*A
	head() *pageHead
}](ctx context.Context, c *Client, doc, list string, options ReadOptions, query url.Values, items func(P) []T) iter.Seq2[Page[T], error] {
	return func(yield func(Page[T], error) bool) {
		answer := P(new(A))
		err := c.look(ctx, doc, list, options, query, answer, &answer.head().Version)
		for {
			head := answer.head()
			if !yield(Page[T]{items(answer), head.Version, head.Stale}, err) || err != nil || head.Next == "" {
				return
			}
			next := ReadOptions{Range: options.Range, After: head.Next}.query()
			maps.Copy(next, query)
			answer = new(A)
			err = c.call(ctx, request{method: http.MethodGet, path: docPath(doc) + list, query: next}, answer)
		}
	}
}

// All gathers the items of every page.
func All[T any](list iter.Seq2[Page[T], error]) (whole Page[T], err error) {
	for page, err := range list {
		if err != nil {
			return Page[T]{}, err
		}
		whole = Page[T]{append(whole.Items, page.Items...), page.Version, whole.Stale || page.Stale}
	}
	return whole, nil
}

// Suggestions lists the undecided suggestions that begin in the options' range. Unless author is empty, it lists only theirs.
func (c *Client) Suggestions(ctx context.Context, doc, author string, options ReadOptions) iter.Seq2[Page[Suggestion], error] {
	type answer struct {
		pageHead
		Suggestions []Suggestion
	}
	query := url.Values{"author": {author}}
	return pages(ctx, c, doc, "/suggestions", options, query, func(a *answer) []Suggestion { return a.Suggestions })
}

// Comments lists the comments that begin in the options' range.
func (c *Client) Comments(ctx context.Context, doc string, options ReadOptions) iter.Seq2[Page[Comment], error] {
	type answer struct {
		pageHead
		Comments []Comment
	}
	return pages(ctx, c, doc, "/comments", options, nil, func(a *answer) []Comment { return a.Comments })
}

// Conflicts lists those that nobody has settled, in the options' range.
func (c *Client) Conflicts(ctx context.Context, doc string, options ReadOptions) iter.Seq2[Page[Conflict], error] {
	type answer struct {
		pageHead
		Conflicts []Conflict
	}
	return pages(ctx, c, doc, "/conflicts", options, nil, func(a *answer) []Conflict { return a.Conflicts })
}

// Settle puts a text in the place of a conflict, as the version base lists it. If someone else was first, the refusal is AlreadyDecided.
func (c *Client) Settle(ctx context.Context, doc, conflict, base, text string) (version string, err error) {
	id, err := c.NextID(ctx)
	if err != nil {
		return "", err
	}
	return c.act(ctx, doc, "/conflicts/"+idInPath(conflict)+"/settle", map[string]string{"id": id, "base": base, "text": text})
}

// Accept applies a suggestion, at most once, and returns a version that has it. Its refusals include AlreadyDecided and WordsChanged.
func (c *Client) Accept(ctx context.Context, doc, suggestion string) (version string, err error) {
	return c.act(ctx, doc, "/suggestions/"+idInPath(suggestion)+"/accept", nil)
}

// Reject discards a suggestion. It refunds nothing.
func (c *Client) Reject(ctx context.Context, doc, suggestion string) (version string, err error) {
	return c.RejectBecause(ctx, doc, suggestion, "")
}

// RejectBecause is Reject with a reason, which the suggestion's author finds in the History.
func (c *Client) RejectBecause(ctx context.Context, doc, suggestion, reason string) (version string, err error) {
	return c.act(ctx, doc, "/suggestions/"+idInPath(suggestion)+"/reject", map[string]string{"reason": reason})
}

// NewComment is about a range of the text at Base, or else it is a reply.
type NewComment struct {
	// ID makes a retry harmless. The client numbers a comment that has none.
	ID      string `json:"id"`
	Text    string `json:"text"`
	Base    string `json:"base,omitempty"`
	From    int    `json:"from"`
	To      int    `json:"to"`
	ReplyTo string `json:"reply_to,omitempty"`
	Author  string `json:"author,omitempty"` // only without a credential
	// External lets it go to the other side in a Word file.
	External bool `json:"external,omitempty"`
	// Mentions names up to 20 people or agents, who are then told of it under EventOptions.ToMe.
	Mentions []string `json:"mentions,omitempty"`
}

// Comment adds a comment or a reply exactly once, and returns its ID.
func (c *Client) Comment(ctx context.Context, doc string, comment NewComment) (id string, err error) {
	ack, err := c.AddComment(ctx, doc, comment)
	return ack.ID, err
}

// AddComment is Comment, and also tells whether the ID was known.
func (c *Client) AddComment(ctx context.Context, doc string, comment NewComment) (Ack, error) {
	return c.post(ctx, doc, "/comments", &comment.ID, "", &comment)
}

// Amendment changes one's own comment or reply.
type Amendment struct {
	// ID makes a retry harmless, however late it comes. The client numbers an amendment that has none.
	ID       string `json:"id"`
	Text     string `json:"text,omitempty"`     // "" keeps the words
	External *bool  `json:"external,omitempty"` // nil keeps the audience
	// Revision is the remark's, as it was listed. If it has been changed since, the refusal is Changed.
	Revision int    `json:"revision"`
	Author   string `json:"author,omitempty"` // only without a credential
}

// Amend rewords a comment or a reply, or says who it is for.
func (c *Client) Amend(ctx context.Context, doc, remark string, change Amendment) (err error) {
	if change.ID == "" {
		if change.ID, err = c.NextID(ctx); err != nil {
			return err
		}
	}
	_, err = c.change(ctx, doc, request{method: http.MethodPatch, path: remarkPath(doc, remark), body: change})
	return err
}

// DeleteComment deletes one's own reply, or one's own comment with all its replies.
func (c *Client) DeleteComment(ctx context.Context, doc, remark string) error {
	_, err := c.change(ctx, doc, request{method: http.MethodDelete, path: remarkPath(doc, remark)})
	return err
}

func remarkPath(doc, remark string) string {
	return docPath(doc) + "/comments/" + idInPath(remark)
}

// Resolve marks a comment as dealt with.
func (c *Client) Resolve(ctx context.Context, doc, comment string) error {
	return c.setResolved(ctx, doc, comment, "/resolve")
}

// ReopenComment undoes Resolve.
func (c *Client) ReopenComment(ctx context.Context, doc, comment string) error {
	return c.setResolved(ctx, doc, comment, "/reopen")
}

func (c *Client) setResolved(ctx context.Context, doc, comment, action string) error {
	path := docPath(doc) + "/comments/" + idInPath(comment) + action
	_, err := c.change(ctx, doc, request{method: http.MethodPost, path: path, query: url.Values{"key": {rand.Text()}}})
	return err
}

// act posts a request that makes a new version of a document, and has later reads include that.
func (c *Client) act(ctx context.Context, doc, path string, body any) (version string, err error) {
	return c.change(ctx, doc, request{method: http.MethodPost, path: docPath(doc) + path, body: body})
}

// change is act for any method.
func (c *Client) change(ctx context.Context, doc string, r request) (version string, err error) {
	ack, err := c.write(ctx, doc, "", func(node string) (ack Ack, err error) {
		err = c.callAt(ctx, node, r, &ack)
		return ack, err
	})
	return ack.Version, err
}
