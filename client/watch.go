package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/url"

	"github.com/segmentio/encoding/json" // A busy document sends more than the standard decoder can read.
)

// The kinds of event.
const (
	Reset  = "reset"  // start over from Text
	Change = "change" // apply Edits in order, each to the result of the one before
	Status = "status" // how stale the text delivered so far is
)

// Event is one step of a document's history. After it the watcher's text is that of Version.
type Event struct {
	Kind        string    `json:"-"`
	Version     string    `json:"version"`
	Text        string    `json:"text"`
	Edits       []Applied `json:"edits"`
	Stale       bool      `json:"stale"`
	StalenessMS int64     `json:"staleness_ms"`
}

// Applied is an edit as it changed the text. Only Patches is set where a site sums up many edits as one.
type Applied struct {
	ID      string  `json:"id"`
	Author  string  `json:"author"`
	Agent   bool    `json:"agent"`
	Overlap bool    `json:"overlap"`
	Patches []Patch `json:"patches"`
}

var errSiteStale = errors.New("the site is stale")

// Watch follows a document from a version, or from a Reset if since is "". When its node fails, or
// stays stale, it resumes at another, missing nothing and repeating nothing. It ends with an
// error, when ctx does or a node refuses for good.
func (c *Client) Watch(ctx context.Context, doc, since string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		w := watch{c, doc, since, yield}
		if err := c.retry(ctx, func(node string) error { return w.follow(ctx, node) }); err != nil {
			yield(Event{}, err)
		}
	}
}

type watch struct {
	client *Client
	doc    string
	since  string
	yield  func(Event, error) bool
}

// follow returns nil only when the caller has had enough.
func (w *watch) follow(ctx context.Context, node string) error {
	query := setIfAny(url.Values{}, "since", w.since)
	stream, err := w.client.open(ctx, node, request{method: http.MethodGet, path: docPath(w.doc) + "/watch", query: query})
	if Code(err) == VersionTooOld && w.since != "" {
		w.since = ""
		return w.follow(ctx, node)
	}
	if err != nil {
		return err
	}
	defer stream.Close()
	for lines, stale := bufio.NewReader(stream), 0; stale < 3 || len(w.client.nodes) == 1; {
		event, err := readEvent(lines)
		if err != nil {
			return err
		}
		w.since = event.Version
		if !w.yield(event, nil) {
			return nil
		}
		if event.Stale {
			stale++
		} else if event.Kind == Status {
			stale = 0
		}
	}
	return errSiteStale
}

// readEvent returns the next event of a kind that we know.
func readEvent(lines *bufio.Reader) (event Event, err error) {
	for {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return Event{}, io.ErrUnexpectedEOF
		} else if err != nil {
			return Event{}, err
		}
		field, value, _ := bytes.Cut(line, []byte(":"))
		switch string(field) {
		case "event":
			event.Kind = string(bytes.TrimSpace(value))
		case "data":
			if event.Kind == Reset || event.Kind == Change || event.Kind == Status {
				err := json.Unmarshal(value, &event)
				return event, err
			}
		}
	}
}
