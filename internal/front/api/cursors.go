package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// cursorsEvery gathers everyone's moves into one write for each watcher.
	cursorsEvery = 100 * time.Millisecond
	cursorLife   = 15 * time.Second
	maxCursors   = 1000 // in one document
	// maxOwnCursors is how many of those one name may have.
	maxOwnCursors = maxCursors / 4
)

type cursorRequest struct {
	ID      string `json:"id" jsonschema:"names the browser tab"`
	Name    string `json:"name,omitzero"`
	Version string `json:"version,omitzero" jsonschema:"the version that the offsets refer to"`
	Anchor  int    `json:"anchor"`
	Head    int    `json:"head"`
	Gone    bool   `json:"gone,omitzero"`
}

type watchCursor struct {
	cursorRequest
	Site string `json:"site"`
}

// showCursor broadcasts four lines: the document, the credential's name, the cursor's ID, and its event's data.
func (s *server) showCursor(c *call) error {
	var cursor cursorRequest
	if err := s.decode(c, &cursor); err != nil {
		return err
	}
	if err := checkID(cursor.ID); err != nil {
		return err
	}
	if cursor.Anchor < 0 || cursor.Head < 0 || len(cursor.Version) > maxName {
		return problem.New(problem.BadRequest, "a cursor needs offsets that are not negative, and the version that they refer to")
	}
	if err := cmp.Or(checkPerson("name", cursor.Name), c.who.checkOwns(cursor.ID+"/")); err != nil {
		return err
	}
	cursor.Name = cmp.Or(c.who.signature(), cursor.Name, cursor.ID)
	data, err := json.Marshal(watchCursor{cursor, s.node.Site()})
	if err != nil {
		return err
	}
	s.node.Broadcast(fmt.Appendf(nil, "%s\n%s\n%s\n%s", c.doc, c.who.name(), cursor.ID, data))
	return c.replyNothing()
}

// rooms holds the cursors of the documents that somebody watches at this node.
type rooms struct {
	mu    sync.Mutex
	byDoc map[string]*room
}

type room struct {
	watchers int
	moves    uint64
	cursors  map[string]cursor
}

type cursor struct {
	owner string
	event []byte
	move  uint64
	heard time.Time
}

func (r *rooms) hear(message []byte) {
	lines := bytes.Split(message, []byte{'\n'})
	if len(lines) != 4 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	room, owner, id := r.byDoc[string(lines[0])], string(lines[1]), string(lines[2])
	if room == nil {
		return
	}
	if _, known := room.cursors[id]; known || room.hasPlaceFor(owner) {
		room.moves++
		room.cursors[id] = cursor{owner, fmt.Appendf(nil, "event: cursor\ndata: %s\n\n", lines[3]), room.moves, time.Now()}
	}
}

// hasPlaceFor lets the owner with no name, who stands for everybody without security, have every place.
func (r *room) hasPlaceFor(owner string) bool {
	own, expired := 0, time.Now().Add(-cursorLife)
	for _, c := range r.cursors {
		if c.owner == owner && !c.heard.Before(expired) {
			own++
		}
	}
	return len(r.cursors) < maxCursors && (owner == "" || own < maxOwnCursors)
}

// relay sends a document's cursors to one watcher until ctx ends.
func (r *rooms) relay(ctx context.Context, doc string, out *stream) {
	room := r.enter(doc)
	defer r.leave(doc)
	tick := time.NewTicker(cursorsEvery)
	defer tick.Stop()
	for sent := uint64(0); ; {
		var events []byte
		events, sent = r.since(room, sent)
		if len(events) > 0 && out.send(feed.Chunk{Bytes: events}) != nil {
			return
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
	}
}

func (r *rooms) enter(doc string) *room {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byDoc[doc] == nil {
		r.byDoc[doc] = &room{cursors: map[string]cursor{}}
	}
	r.byDoc[doc].watchers++
	return r.byDoc[doc]
}

func (r *rooms) leave(doc string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byDoc[doc].watchers--; r.byDoc[doc].watchers == 0 {
		delete(r.byDoc, doc)
	}
}

// since returns the cursors that moved after the given move, and the newest move.
func (r *rooms) since(room *room, move uint64) (events []byte, newest uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if room.moves == move && len(room.cursors) < maxCursors {
		return nil, move
	}
	expired := time.Now().Add(-cursorLife)
	maps.DeleteFunc(room.cursors, func(_ string, c cursor) bool { return c.heard.Before(expired) })
	for _, c := range room.cursors {
		if c.move > move {
			events = append(events, c.event...)
		}
	}
	return events, room.moves
}
