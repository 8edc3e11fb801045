package reviews

import (
	"net/http"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/client"
)

// The three documents. Each line of each is a label, a colon and a space, and some words.
const (
	// In contested, every agent rewrites the same few sentences with if_unchanged.
	contested = "contested"
	// In negotiated, agents suggest, people race to decide, and they comment.
	negotiated = "negotiated"
	// In clashing, each line is changed just once, by several authors at once, and may then be settled.
	clashing = "clashing"
)

var documents = []string{contested, negotiated, clashing}

// Record is all that clients sent and got back. Its times count from the start of the load.
type Record struct {
	Duration  time.Duration
	Originals map[string]string // By document.

	Rewrites []*Rewrite
	Clashes  []*Clash
	Comments []*Comment
	Reads    []Read
	Texts    []string // Of the reads, each once.
	Listings []Listing
	Ends     []End

	Faults   []string
	Failures []string // Of the cluster to recover, or to answer at the end.
}

// Request is all the attempts at one change, at any nodes.
type Request struct {
	ID, Author string
	Tokens     int64
	Attempts   []Attempt

	path string
	body []byte
}

// Attempt has the Status 0 if there was no answer.
type Attempt struct {
	Site           string
	Sent, Answered time.Duration
	Status         int
	Answer
}

// Answer has the fields of an acknowledgement or an error that the judge looks at.
type Answer struct {
	State, Code string
	Current     *client.Wording `json:",omitempty"`
}

// Rewrite replaces the words of one line by quoting them.
type Rewrite struct {
	Request
	Doc      string
	Mode     client.Mode
	Line     int
	Old, New string
	// Decisions have the ID "accept" or "reject".
	Decisions []*Request `json:",omitempty"`
}

// Clash is edits that meet in one line, and have the same base.
type Clash struct {
	Line  int
	Edits []*Change
	// Listed is the line's conflicts at each site, once all the edits had been answered.
	Listed  map[string][]client.Conflict
	Settles []*Change
	Settled string // The words of the line that lay beside the conflict, with a star in its place.
}

// Change is an edit of one patch.
type Change struct {
	Request
	Mode              client.Mode
	Deleted, Inserted string
}

// Comment is about a line's label.
type Comment struct {
	Request
	Line    int
	Replies []*Request
}

// Read is a read that succeeded.
type Read struct {
	Doc, Site string
	// FreshAt is the time before which the site claims to have every acknowledged edit.
	FreshAt time.Duration
	Text    int // In Record.Texts.
}

// Listing stands for a list as one site gave it at one version.
type Listing struct{ Doc, List, Version, Site, Hash string }

// End is one document at one site, after the faults.
type End struct {
	Doc, Site, Text string
	Suggestions     []client.Suggestion
	Comments        []client.Comment
	Conflicts       []client.Conflict
	History         []Entry
	Past            map[string]uint32 // see readPast
	Charges         []client.Charge
}

// Entry is a change in a document's history.
type Entry struct {
	ID, Author string
	Tokens     int64
	Patches    []struct{ Deleted, Inserted string }
}

// final reports whether an attempt says what became of the request, so that it need not be sent again.
func (a Attempt) final() bool { return a.Status != 0 && a.Status < http.StatusInternalServerError }

// first is the earliest answer with a status, or nil.
func (r *Request) first(status int) *Attempt {
	var first *Attempt
	for i, a := range r.Attempts {
		if a.Status == status && (first == nil || a.Answered < first.Answered) {
			first = &r.Attempts[i]
		}
	}
	return first
}

func (r *Request) succeeded() bool { return r.first(http.StatusOK) != nil }

func (r *Request) last() Attempt { return r.Attempts[len(r.Attempts)-1] }

func lines(text string) []string { return strings.Split(strings.TrimSuffix(text, "\n"), "\n") }

func wordsOf(line string) string {
	_, words, _ := strings.Cut(line, ": ")
	return words
}

// rangeOf finds the words of a line. The texts are ASCII, so bytes count code points.
func rangeOf(text string, line int) client.Range {
	all, from := lines(text), 0
	for _, before := range all[:line] {
		from += len(before) + 1
	}
	to := from + len(all[line])
	return client.Range{From: to - len(wordsOf(all[line])), To: to}
}
