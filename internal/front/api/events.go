package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/front/conns"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/follow"
	"quillmesh.dev/quillmesh/internal/problem"
)

type eventsAnswer struct {
	Events []follow.Event `json:"events"`
	Next   string         `json:"next" jsonschema:"the cursor for the next request, at any node and at any later time"`
	More   bool           `json:"more" jsonschema:"ask again at once: the page is full, or its time ran out"`
	Stale  bool           `json:"stale"`
}

var eventParameters = []parameter{
	{"after", "string", "a cursor; without one, events start now"},
	pageSizeParameter,
	{"kinds", "string", "only these, with commas between: created, changed, comment, suggestion, decision, turn, erased"},
	{"matter", "string", "only this matter's documents"},
	{"to", "string", "me: only comments that mention the caller"},
	{"team", "string", "me: only the matters whose teams have the caller; with to, either"},
	meParameter,
	freshParameter,
}

// eventBytes is about the most that an event takes in memory.
const eventBytes = 512

func (s *server) events(c *call) error {
	query, err := c.eventQuery()
	if err == nil {
		err = c.awaitFreshIfAsked()
	}
	if err != nil {
		return err
	}
	if strings.Contains(c.r.Header.Get("Accept"), "text/event-stream") {
		// An EventSource reconnects to the URL that it began with, and says here how far it has come since.
		query.After = cmp.Or(c.r.Header.Get("Last-Event-ID"), query.After)
		return s.streamEvents(c, query)
	}
	page, err := follow.PageOp.Do(&c.req, query)
	if err == nil {
		err = c.chargeAnswer(len(page.Events) * eventBytes)
	}
	if err != nil {
		return err
	}
	c.restsOn(time.Since(page.AsOf))
	return c.reply(eventsAnswer{c.visible(page.Events), page.Next(), page.More, c.stale()})
}

// awaitFreshIfAsked spares any other request the question of how stale the site is, since a page says that itself.
func (c *call) awaitFreshIfAsked() error {
	if q := c.query(); !q.flag("fresh") {
		return q.err
	}
	return c.markAsOfNow(true)
}

// visible is asked just before events are written, since a wall may have come after they were read.
func (c *call) visible(events []follow.Event) []follow.Event {
	return slices.DeleteFunc(events, func(e follow.Event) bool { return e.Doc != "" && !c.who.sees(e.Doc) })
}

func (c *call) eventQuery() (follow.Query, error) {
	q := c.query()
	query := follow.Query{
		After: q.Get("after"), Limit: q.pageSize(), Kinds: q.kinds(), Matter: q.matter(), ToMe: q.isMe("to"), Team: q.isMe("team"),
		Caller: c.who.name(), Sees: c.who.sees,
	}
	if credential := c.who.credential; credential != nil {
		query.Groups = credential.Groups
	}
	if q.err == nil && (query.ToMe || query.Team) {
		query.Me, q.err = c.knownMe()
	}
	return query, q.err
}

// matter gives "" if the query names none.
func (q *query) matter() string {
	if q.Has("matter") && q.err == nil {
		q.err = checkMatterID(q.Get("matter"))
	}
	return q.Get("matter")
}

func (q *query) isMe(name string) bool {
	if q.Has(name) && q.Get(name) != "me" {
		q.refuse("%s can only be me", name)
	}
	return q.Has(name)
}

func (q *query) kinds() (kinds change.Kinds) {
	if !q.Has("kinds") {
		return change.Told
	}
	for name := range strings.SplitSeq(strings.Join(q.Values["kinds"], ","), ",") {
		if kind, known := change.Named(name); known {
			kinds |= change.KindsOf(kind)
		} else if name != follow.Reset {
			q.refuse("kinds has %q: give some of created, changed, comment, suggestion, decision, turn and erased, with commas between", name)
		}
	}
	return kinds
}

// announceWithinAtLeast is what remains of the five seconds, when a refiling has used all its own time to wait for a site.
const announceWithinAtLeast = 800 * time.Millisecond

// announceRefiling follows the filing, so that whoever gets the event has the new matter and the new rights.
func (c *call) announceRefiling() error {
	ctx, cancel := context.WithDeadline(c.r.Context(), c.req.Due().Add(announceWithinAtLeast))
	defer cancel()
	_, err := follow.AnnounceOp.Do(&dispatch.Request{Table: c.req.Table, Context: ctx, Gate: c}, c.doc)
	if problem.Has(err, problem.NoSuchDocument) {
		return nil // It has been erased meanwhile, or has yet to be created. Each is an event of its own.
	}
	return err
}

const (
	// statusEvery is well within the promised 15 s.
	statusEvery = 10 * time.Second
	// cursorEvery spares a busy stream: a cursor is as long as twenty events.
	cursorEvery = time.Second
	// eventsPerWrite bounds what waits for a slow client after its rights were checked.
	eventsPerWrite = 64
	// usualEventBytes is as it is written.
	usualEventBytes = 128
)

func (s *server) streamEvents(c *call, query follow.Query) error {
	if !conns.MayStay(c.r.Context()) {
		return errNoRoomToStay
	}
	ctx, cancel := context.WithCancel(c.r.Context())
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	source, err := follow.StreamOp.Do(&c.req, query)
	if err != nil {
		return err
	}
	defer source.Close()
	c.beginEventStream()
	if c.r.Method == http.MethodHead {
		return nil
	}
	out := eventStream{call: c, out: patientWriter{w: c.w}}
	status := time.NewTimer(statusEvery)
	defer status.Stop()
	for isDue := true; ctx.Err() == nil; {
		page, _ := source.Take(ctx) // After an error it has no events, and is stale. The source wakes it to try again.
		if out.send(page, isDue) != nil {
			break
		}
		status.Reset(time.Until(out.statusDue))
		select {
		case <-source.Wake():
			isDue = false
		case <-status.C:
			isDue = true
		case <-ctx.Done():
		}
	}
	c.out.harmless = true
	return nil
}

// eventStream writes server-sent events. It writes at the times of the caller's own events and of a clock, and never for one that is hidden.
type eventStream struct {
	call      *call
	out       patientWriter
	cursorAt  time.Time // when it last gave one
	statusAt  time.Time // likewise
	statusDue time.Time // sooner than usual, if events have gone without a cursor
}

// send writes a page's events, with its cursor on the last if one is due.
func (s *eventStream) send(page follow.Page, withStatus bool) error {
	data := make([]byte, 0, min(len(page.Events), eventsPerWrite)*usualEventBytes)
	for events := range slices.Chunk(page.Events, eventsPerWrite) {
		if events = s.call.visible(events); len(events) > 0 && len(data) > 0 {
			if _, err := s.out.Write(data); err != nil {
				return err
			}
			data = data[:0]
		}
		for _, e := range events {
			data = appendEvent(data, e)
		}
	}
	if len(data) == 0 && !withStatus {
		return nil
	}
	now := time.Now()
	if withStatus = withStatus || now.Sub(s.statusAt) >= statusEvery; withStatus {
		data, s.statusAt = fmt.Appendf(data, "event: status\ndata: {\"stale\":%t}\n\n", stalenessOf(now.Sub(page.AsOf)).Stale), now
	}
	if s.statusDue = s.cursorAt.Add(cursorEvery); withStatus || now.After(s.statusDue) {
		data = append(append(append(data[:len(data)-1], "id: "...), page.Next()...), "\n\n"...)
		s.cursorAt, s.statusDue = now, s.statusAt.Add(statusEvery)
	}
	if _, err := s.out.Write(data); err != nil {
		return err
	}
	return http.NewResponseController(s.out.w).Flush()
}

// appendEvent writes the JSON by hand, since every stream does so for itself. No kind, name or version has a character to escape.
func appendEvent(to []byte, e follow.Event) []byte {
	to = append(append(append(append(to, "event: "...), e.Kind...), "\ndata: {\"kind\":\""...), e.Kind...)
	for _, field := range [...][2]string{{`","doc":"`, e.Doc}, {`","matter":"`, e.Matter}, {`","version":"`, e.Version}} {
		if field[1] != "" {
			to = append(append(to, field[0]...), field[1]...)
		}
	}
	return append(to, "\"}\n\n"...)
}
