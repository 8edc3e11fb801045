package client

import (
	"bufio"
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// DocEvent says that a document has had one or more changes of a kind. Events may repeat, and come in any order.
type DocEvent struct {
	// Kind is created, changed, comment, suggestion, decision, turn or erased.
	// It is Reset if history may have been wound back: list the documents again. Follow also gives Status.
	Kind    string `json:"kind"`
	Doc     string `json:"doc,omitempty"`
	Matter  string `json:"matter,omitempty"`
	Version string `json:"version,omitempty"` // has the change: give it to a read as After

	// Follow sets Cursor on some events. It has passed this one and all before it, so keep it once they are dealt with.
	Cursor string `json:"-"`
	Stale  bool   `json:"-"` // of a Status
}

// EventOptions choose events.
type EventOptions struct {
	After  string   // a cursor; without one, events start now
	Kinds  []string // all if empty
	Matter string
	// ToMe takes the comments that mention the caller, and Team the matters whose teams have the caller. Together they take either.
	ToMe, Team bool
	Author     string // who the caller is, only without a credential
	Limit      int    // of a page; 100 if zero
}

func (o EventOptions) query() url.Values {
	query := url.Values{}
	for name, value := range map[string]string{"after": o.After, "kinds": strings.Join(o.Kinds, ","), "matter": o.Matter, "author": o.Author} {
		setIfAny(query, name, value)
	}
	if o.ToMe {
		query.Set("to", "me")
	}
	if o.Team {
		query.Set("team", "me")
	}
	if o.Limit != 0 {
		query.Set("limit", strconv.Itoa(o.Limit))
	}
	return query
}

// EventPage is what has changed since a cursor.
type EventPage struct {
	Events []DocEvent `json:"events"`
	Next   string     `json:"next"` // the next After, at any node and at any later time
	More   bool       `json:"more"` // ask again at once
	Stale  bool       `json:"stale"`
}

// Events gives one page of what has changed in the documents that the caller may read.
func (c *Client) Events(ctx context.Context, options EventOptions) (page EventPage, err error) {
	err = c.call(ctx, request{method: http.MethodGet, path: "/v1/events", query: options.query()}, &page)
	return page, err
}

// eventSilence is longer than the time between two of a stream's statuses.
const eventSilence = 20 * time.Second

// Follow gives events as they come. When its node fails, or stays stale, it resumes at another, and misses nothing.
// Without a cursor it begins with a Status that has one. It ends with an error, when ctx does or a node refuses for good.
func (c *Client) Follow(ctx context.Context, options EventOptions) iter.Seq2[DocEvent, error] {
	return func(yield func(DocEvent, error) bool) {
		f := follower{client: c, options: options, yield: yield}
		if f.options.After == "" { // A stream that broke before its first cursor would start anew, and miss what came between.
			now, err := c.Events(ctx, options)
			if !yield(DocEvent{Kind: Status, Cursor: now.Next, Stale: now.Stale}, err) || err != nil {
				return
			}
			f.options.After = now.Next
		}
		if err := c.retryCounting(ctx, "", &f.tries, func(node string) error { return f.followAt(ctx, node) }); err != nil {
			yield(DocEvent{}, err)
		}
	}
}

type follower struct {
	client  *Client
	options EventOptions
	yield   func(DocEvent, error) bool
	tries   int // as for a watch
}

// followAt returns nil only when the caller has had enough.
func (f *follower) followAt(ctx context.Context, node string) error {
	r := request{method: http.MethodGet, path: "/v1/events", query: f.options.query(), header: http.Header{"Accept": {"text/event-stream"}}}
	stream, err := f.client.open(ctx, node, r)
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.patience = max(stream.patience, eventSilence)
	for lines, stale := bufio.NewReader(stream), 0; stale < 2 || len(f.client.nodes) == 1; {
		sent, err := readServerEvent(lines)
		var data struct {
			DocEvent
			Stale bool `json:"stale"`
		}
		if err == nil {
			err = json.Unmarshal(sent.data, &data)
		}
		if err != nil {
			return err
		}
		event := data.DocEvent
		event.Kind, event.Cursor, event.Stale = sent.name, sent.id, data.Stale
		if !f.yield(event, nil) {
			return nil
		}
		if event.Cursor != "" {
			f.options.After = event.Cursor
		}
		if event.Stale {
			stale++
		} else if event.Kind == Status {
			stale, f.tries = 0, 1
		}
	}
	return errSiteStale
}

// MarkSeen moves the caller's place in a document on, to include a version, and returns that place. With no version it only returns it,
// or "" if there is none. The author says who the caller is, only without a credential.
func (c *Client) MarkSeen(ctx context.Context, doc, version, author string) (place string, err error) {
	r := request{method: http.MethodGet, path: docPath(doc) + "/seen", query: setIfAny(fresh(), "author", author), leavesDocument: true}
	if version != "" {
		r.method, r.body = http.MethodPut, map[string]string{"version": version}
	}
	var answer struct{ Version string }
	err = c.call(ctx, r, &answer)
	return answer.Version, err
}
