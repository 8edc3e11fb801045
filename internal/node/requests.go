package node

import (
	"time"

	"quillmesh.dev/quillmesh/internal/text"
)

// The text's own words, for callers that need nothing else from it.
type (
	Patch   = text.Patch
	Author  = text.Author
	Passage = text.Passage
)

// Edit is a client's request to change a document. The caller has checked its form:
// the document's name, the ID, valid UTF-8, and patches that are sorted and do not overlap.
type Edit struct {
	Doc     string
	ID      string
	Base    string // the version that the patches' offsets refer to
	Tokens  int64
	Hold    string // the reservation that this edit settles, if any
	Author  Author
	Patches []Patch // kept by the node: the caller must not reuse them
}

// Ack says that an edit is charged and on two sites' disks.
type Ack struct {
	Version   string
	Tokens    int64
	Day       time.Time // start of the pool day charged; zero if a duplicate's is not known
	Duplicate bool
	Overlap   bool // a concurrent edit rewrote the same words, and both were kept
}

// Created answers Create.
type Created struct {
	Version string
	New     bool
}

// Read asks for a document's text. The zero value of each field asks for nothing special.
type Read struct {
	Doc      string
	Range    *Range // nil for the whole text
	After    string // a version that the text must include
	At       string // the exact version wanted
	Fresh    bool   // include every edit acknowledged anywhere before now
	Passages bool   // also say who wrote what
}

// Range is the code points in [From, To), clamped to the text.
type Range struct{ From, To int }

// Text answers Read. Full reads of one version share one Text and Passages: do not change them.
type Text struct {
	Text      string
	Length    int // of the whole document, in code points
	Version   string
	Staleness time.Duration // as of the moment Read returns
	Passages  []Passage
}

// StaleAfter is the staleness beyond which an answer is called stale.
const StaleAfter = time.Second

// Listed is one document in a list.
type Listed struct {
	Doc string
}

// Pool is what this site knows of one day of the pool, over all shards.
type Pool struct {
	Day   time.Time
	Limit int64
	Spent int64
	Held  int64
	// SpentBySite is keyed by site name.
	SpentBySite map[string]int64
	Stale       bool
}

// Charge is one row of a day's ledger.
type Charge struct {
	Doc, ID string
	Tokens  int64
}

// Reservation asks to hold tokens for a coming edit of Doc, which names it as its Hold.
// Asking again under the same ID holds nothing more.
type Reservation struct {
	Doc    string
	ID     string
	Owner  string // only this author may settle or release it
	Tokens int64
	For    time.Duration // after which an abandoned hold lapses
}

// Hold answers Reserve.
type Hold struct {
	ID      string // what to pass as Edit.Hold or to Release
	Tokens  int64
	Day     time.Time
	Expires time.Time
}
