// Package history answers for every change to a document: who made it, when, and with which words.
//
// The segments that package document keeps say what nearly every edit deleted, so a list of changes can be read from those alone (from_log.go).
// They do not say where an edit's words are now. The site's own text does, for as long as their versions are usable. So this package reads that from a frozen copy,
// apart from the main job, and keeps it as an index (indexer.go). It merges nothing, unless the index lacks edits that the text no longer tells of (source.go).
//
// The index is a row of blocks (block.go), in the one order that all sites agree on (document.Order). A query reads them backwards (query.go).
// A Keeper decides when to index, and when old history expires (keeper.go, expire.go).
package history

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// State says how a change came about, or why it did not.
type State uint8

const (
	Applied State = iota
	Accepted
	Rejected
	Outdated
)

func (s State) String() string { return [...]string{"applied", "accepted", "rejected", "outdated"}[s] }

// Entry is one change, or one suggestion that came to nothing.
type Entry struct {
	ID         string
	Author     text.Author
	UnixMS     int64
	Tokens     int64
	Reason     string
	State      State
	DecidedBy  string
	Rejection  string // why they rejected it
	Formatting bool
	Truncated  bool
	Patches    []Patch
	Version    mesh.Vector // just after it, in the order of the version that is listed
	// A run of typing (runs.go) is listed as its last edit. It has so many, the first of them at this time.
	Edits   int
	SinceMS int64

	wordEnds wordEnds
	found    Earlier // by a search for a range
	// A retry may be logged at several sites. Each copy has an entry, and is listed only for a version that lacks the earlier ones.
	// These are their numbers at their sites, or zero.
	earlier mesh.Vector
	// Rivals may have deleted some of its words first. Removed is then what was left for it to delete.
	hadRivals bool
	removed   string
	// forRevert is set only on its way into the index.
	forRevert *forRevert
}

// Patch is some words as their author saw them, and what took their place.
type Patch struct {
	Deleted  string `json:"deleted"`
	Inserted string `json:"inserted"`
}

// Bytes is about the size of an entry's text.
func (e *Entry) Bytes() int {
	bytes := 200 + len(e.Reason) + len(e.Rejection)
	if e.forRevert != nil {
		bytes += len(e.forRevert.before)
	}
	for _, p := range e.Patches {
		bytes += 32 + len(p.Deleted) + len(p.Inserted)
	}
	return bytes
}

// removedWords is all that the edit took out of the text, in order.
func (e *Entry) removedWords() string {
	if e.hadRivals {
		return e.removed
	}
	var words strings.Builder
	for _, p := range e.Patches {
		words.WriteString(p.Deleted)
	}
	return words.String()
}

const (
	byAgent = 1 << iota
	formatting
	truncated
	isCopy
	hadRivals
	stateShift   = iota
	hasRejection = 4 << stateShift // above the two bits of the state
)

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// encode begins with what a search looks at. The time counts from the block's, which keeps it short.
func (e *Entry) encode(blockMS int64) []byte {
	w := make(wire.Writer, 0, e.Bytes())
	w.Byte(byte(e.State)<<stateShift | flag(e.Author.Agent, byAgent) | flag(e.Formatting, formatting) |
		flag(e.Truncated, truncated) | flag(e.earlier != mesh.Vector{}, isCopy) | flag(e.hadRivals, hadRivals) | flag(e.Rejection != "", hasRejection))
	w.Text(e.Author.Name)
	w.Int(e.UnixMS - blockMS)
	if e.earlier != (mesh.Vector{}) {
		w.Vector(e.earlier)
	}
	w.Text(e.ID)
	w.Int(e.Tokens)
	w.Text(e.Reason)
	w.Text(e.DecidedBy)
	if e.Rejection != "" {
		w.Text(e.Rejection)
	}
	w.Count(len(e.Patches))
	for _, p := range e.Patches {
		w.Text(p.Deleted)
		w.Text(p.Inserted)
	}
	if e.hadRivals {
		w.Text(e.removed)
	}
	if e.wordEnds != (wordEnds{}) || e.forRevert != nil {
		w.Text(e.wordEnds.before)
		w.Text(e.wordEnds.after)
	}
	if e.forRevert != nil {
		e.forRevert.write(&w)
	}
	return w
}

// heading is the start of an encoded entry.
type heading struct {
	flags   byte
	author  []byte
	unixMS  int64
	earlier mesh.Vector
	id      []byte
}

func readHeading(r *wire.Reader, blockMS int64) heading {
	h := heading{flags: r.Byte(), author: r.Bytes(), unixMS: blockMS + r.Int()}
	if h.flags&isCopy != 0 {
		h.earlier = r.Vector()
	}
	h.id = r.Bytes()
	return h
}

// repeats reports whether a version has an earlier copy of the edit.
func (h heading) repeats(version mesh.Vector) bool {
	for site, number := range h.earlier {
		if number != 0 && number <= version[site] {
			return true
		}
	}
	return false
}

func (h heading) state() State { return State(h.flags >> stateShift & 3) }

func readEntry(r *wire.Reader, blockMS int64) *Entry {
	h := readHeading(r, blockMS)
	e := &Entry{
		Author: text.Author{Name: string(h.author), Agent: h.flags&byAgent != 0}, UnixMS: h.unixMS, State: h.state(),
		Formatting: h.flags&formatting != 0, Truncated: h.flags&truncated != 0, earlier: h.earlier, hadRivals: h.flags&hadRivals != 0,
		ID: string(h.id), Tokens: r.Int(), Reason: r.Text(), DecidedBy: r.Text(),
	}
	if h.flags&hasRejection != 0 {
		e.Rejection = r.Text()
	}
	e.Patches = make([]Patch, r.Count())
	for i := range e.Patches {
		e.Patches[i] = Patch{r.Text(), r.Text()}
	}
	if e.hadRivals {
		e.removed = r.Text()
	}
	if len(r.Rest()) > 0 {
		e.wordEnds = wordEnds{r.Text(), r.Text()}
	}
	return e
}
