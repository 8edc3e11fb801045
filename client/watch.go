package client

import (
	"bufio"
	"context"
	"errors"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"
	"unicode/utf8"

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
	From        int       `json:"from"` // in a watch of a range: where that starts in the whole text at Version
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

	// What only records or decides a suggestion or a comment has no Patches, and names that as its Subject instead of having an ID.
	Subject     string `json:"subject,omitempty"`
	Act         string `json:"act,omitempty"`
	Suggestions bool   `json:"suggestions,omitempty"` // that list has changed
	Comments    bool   `json:"comments,omitempty"`
}

var errSiteStale = errors.New("the site is stale")

// Watch follows a document from a version, or from a Reset if since is "". When its node fails, or
// stays stale, it resumes at another, missing nothing and repeating nothing, and later goes back. It starts only at a node that has this client's writes.
// It ends with an error, when ctx does or a node refuses for good.
func (c *Client) Watch(ctx context.Context, doc, since string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		w := watch{client: c, doc: doc, since: since, yield: yield}
		w.run(ctx)
	}
}

// RangeOptions says which range to watch.
type RangeOptions struct {
	Range
	At    string        // the version that the offsets refer to; the newest if empty
	Every time.Duration // the least time between two changes; 100 ms if zero
}

// WatchRange follows a range whose ends move with the text. Its events hold only that range, and their offsets count from
// its start. It begins with a Reset, and gives another when it resumes at another node. It ends as Watch does,
// and also with VersionTooOld if it has been away for so long that nobody can know where the range now is.
func (c *Client) WatchRange(ctx context.Context, doc string, options RangeOptions) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		w := watch{client: c, doc: doc, since: options.At, part: new(options.Range), every: options.Every, yield: yield}
		w.run(ctx)
	}
}

type watch struct {
	client *Client
	doc    string
	since  string
	part   *Range // at since; nil for the whole document
	every  time.Duration
	yield  func(Event, error) bool
	tries  int // since the last status that was not stale, so that the pauses do not grow with each restart of a node

	hasEnough bool // the caller
}

func (w *watch) run(ctx context.Context) {
	for !w.hasEnough {
		if err := w.client.retryCounting(ctx, w.doc, &w.tries, func(node string) error { return w.follow(ctx, node) }); err != nil {
			w.yield(Event{}, err)
			return
		}
	}
}

func (w *watch) query() url.Values {
	if w.part == nil {
		return setIfAny(url.Values{}, "since", w.since)
	}
	query := ReadOptions{Range: w.part, At: w.since}.query()
	if w.every > 0 {
		query.Set("every", strconv.FormatInt(w.every.Milliseconds(), 10))
	}
	return query
}

// note keeps the place from which the watch would resume.
func (w *watch) note(event Event) {
	w.since = event.Version
	if w.part == nil {
		return
	}
	length := w.part.To - w.part.From
	if event.Kind == Reset {
		length = utf8.RuneCountInString(event.Text)
	}
	for _, edit := range event.Edits {
		for _, p := range edit.Patches {
			length += utf8.RuneCountInString(p.Insert) - p.Delete
		}
	}
	*w.part = Range{event.From, event.From + length}
}

// follow returns nil when the caller has had enough, or a nearer node is back.
func (w *watch) follow(ctx context.Context, node string) error {
	written, err := w.client.versionWithWrites(ctx, w.doc, node)
	if err != nil {
		return err
	}
	query := setIfAny(w.query(), "after", written)
	stream, err := w.client.open(ctx, node, request{method: http.MethodGet, path: docPath(w.doc) + "/watch", query: query})
	if Code(err) == VersionTooOld && w.since != "" && w.part == nil {
		w.since = ""
		return w.follow(ctx, node)
	}
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.isWatch = true
	home := w.client.newHoming(w.doc, node)
	for lines, stale := bufio.NewReader(stream), 0; stale < 3 || len(w.client.nodes) == 1; {
		event, err := readEvent(lines)
		if err != nil {
			return err
		}
		w.note(event)
		if w.hasEnough = !w.yield(event, nil); w.hasEnough || home.isDue() {
			return nil
		}
		// A change that waits for its time makes the stream stale, through no fault of the site's.
		if event.Stale && (w.every == 0 || event.StalenessMS > (time.Second+w.every).Milliseconds()) {
			stale++
		} else if event.Kind == Status {
			stale, w.tries = 0, 1
		}
	}
	return errSiteStale
}

// readEvent returns the next event of a kind that we know.
func readEvent(lines *bufio.Reader) (event Event, err error) {
	for {
		sent, err := readServerEvent(lines)
		if err != nil {
			return Event{}, err
		}
		if event.Kind = sent.name; event.Kind == Reset || event.Kind == Change || event.Kind == Status {
			err := json.Unmarshal(sent.data, &event)
			return event, err
		}
	}
}
