// Package record is the evidence of a check: what clients sent and got back, and how that is kept on disk.
//
// A round's record is a folder of zstd-compressed JSON lines, one Event a line. Each recorder writes
//
//	rN-main.jsonl.zst      its header, then requests and answers, faults and the closing state
//	rN-texts.jsonl.zst     reads too large to hold in memory together
//	rN-watchK.jsonl.zst    all that one watcher received
//	rN-rangeK.jsonl.zst    all that one watcher of a range received, and its reads of that range
//
// so the records of several machines merge by being put in, or under, one folder.
package record

import (
	"fmt"
	"hash/fnv"
	"time"
)

// Time is the time since the recorder began, on its monotonic clock. Wall clocks decide nothing.
type Time = time.Duration

// An Event is one line of a record. Exactly one field is set.
type Event struct {
	Header  *Header   `json:"header,omitempty"`
	Opening *Opening  `json:"opening,omitempty"`
	Create  *Creation `json:"create,omitempty"`
	Naming  *Naming   `json:"naming,omitempty"`
	Listing *Listing  `json:"listing,omitempty"`
	Edit    *Edit     `json:"edit,omitempty"`
	Read    *Read     `json:"read,omitempty"`
	Watch   *Watch    `json:"watch,omitempty"`
	Pool    *Pool     `json:"pool,omitempty"`
	Limit   *Limit    `json:"limit,omitempty"`
	Hold    *Hold     `json:"hold,omitempty"`
	Fault   *Fault    `json:"fault,omitempty"`
	Hiccup  *Hiccup   `json:"hiccup,omitempty"`
	Echo    *Echo     `json:"echo,omitempty"`
	Final   *Read     `json:"final,omitempty"`
	Ledger  *Ledger   `json:"ledger,omitempty"`
	Closing *Closing  `json:"closing,omitempty"`
	End     *End      `json:"end,omitempty"`

	Revocation *Revocation   `json:"revocation,omitempty"`
	Followed   *FollowedHold `json:"followed,omitempty"`
}

// Header begins a recorder's main file.
type Header struct {
	Seed      uint64
	Round     int
	Recorder  int
	Recorders int
	Began     time.Time // By the recorder's wall clock.
	Duration  Time      // Of the load.
	Rate      float64
	Nodes     []Node
	Limit     int64
	Period    Time
	// Local says that the recorder ran the cluster: it shares the nodes' clock, and knows every fault and every client.
	Local bool
	// Ledgers are the days' ledgers as earlier rounds left them.
	Ledgers map[string]Digest
}

// Node is a place to send requests.
type Node struct{ Site, Name, URL string }

// Opening is a document's text when the round began.
type Opening struct{ Doc, Text string }

// Call is one request, and the head of its answer. Status 0 means that no whole answer came.
type Call struct {
	Node       int // In Header.Nodes.
	Sent, Done Time
	Status     int
	Code       string `json:",omitempty"`
	Detail     string `json:",omitempty"`
	RetryAfter bool   `json:",omitempty"`
	TimedOut   bool   `json:",omitempty"`
}

// OK says that the request succeeded.
func (c Call) OK() bool { return c.Status/100 == 2 }

// Refused says that the request had no effect.
func (c Call) Refused() bool { return c.Status/100 == 4 }

// Creation is one attempt to create an empty document.
type Creation struct {
	Call
	Doc string
}

// Naming is one attempt to name a version.
type Naming struct {
	Call
	Doc, Name, Version string
	// Rival says that another version was sent for the same name.
	Rival bool `json:",omitempty"`
}

// Listing is every page of one node's list of documents, after the sites have converged.
type Listing struct {
	Node int
	Docs []string
}

// Patch is a patch as the API has it.
type Patch struct {
	At     int    `json:"at"`
	Delete int    `json:"delete,omitempty"`
	Insert string `json:"insert,omitempty"`
}

// Request is an edit as the API has it.
type Request struct {
	ID          string  `json:"id"`
	Base        string  `json:"base"`
	Tokens      int64   `json:"tokens,omitempty"`
	Patches     []Patch `json:"patches"`
	Reservation string  `json:"reservation,omitempty"`
	// Quote, if set, is sent in place of the one patch, whose deleted text it finds.
	Quote *Quote `json:"quote,omitempty"`
}

// Quote is a replacement by quotation, as the API has it.
type Quote struct {
	Old  string `json:"old"`
	New  string `json:"new"`
	From int    `json:"from,omitempty"`
	To   int    `json:"to,omitempty"`
}

// Ack is an acknowledgement as the API has it.
type Ack struct {
	ID        string `json:"id,omitempty"`
	Version   string `json:"version,omitempty"`
	Tokens    int64  `json:"tokens,omitempty"`
	Day       string `json:"day,omitempty"`
	Duplicate bool   `json:"duplicate,omitempty"`
}

// Attempt is one sending of an edit.
type Attempt struct {
	Call
	Ack
	Batched bool `json:",omitempty"`
}

// Edit is one content, what its author meant by it, and every attempt to send it.
type Edit struct {
	Request
	Serial Serial
	Doc    string
	// Result is the neighbourhood of the patches as the author expects it afterwards.
	Result  []Word
	Deleted []Word `json:",omitempty"`
	// Bulk is how many words a very large edit inserts. It is 0 for any other.
	Bulk int `json:",omitempty"`
	// Needs is an edit that the base is known to include, besides those that wrote Result and Deleted.
	Needs Serial `json:",omitempty"`
	// BaseNewest is a time at which no acknowledged edit was newer than the base.
	BaseNewest Time
	// Flaw is the error code that a request which is wrong on purpose has earned.
	Flaw string `json:",omitempty"`
	// Rival says that another content was sent under the same ID.
	Rival    bool `json:",omitempty"`
	Attempts []Attempt
}

// Text is the answer to a read as the API has it.
type Text struct {
	Text        string `json:"text"`
	Length      int    `json:"length"`
	Version     string `json:"version"`
	Site        string `json:"site"`
	Stale       bool   `json:"stale,omitempty"`
	StalenessMS int64  `json:"staleness_ms"`
}

// Read is one read. To is 0 for the whole text.
type Read struct {
	Call
	Doc      string
	From, To int    `json:",omitempty"`
	After    string `json:",omitempty"`
	At       string `json:",omitempty"`
	Fresh    bool   `json:",omitempty"`
	// Search says that the range was read as the context of a match.
	Search bool `json:",omitempty"`
	// Name says that this named version was read. At is then the version that came back.
	Name string `json:",omitempty"`
	// Rivals are the other versions that came back under that name.
	Rivals []Text `json:",omitempty"`
	// Needs is an edit that After or At is known to include.
	Needs  Serial `json:",omitempty"`
	Answer Text
}

// Watch is one event of a stream, or with Kind "open" or "close", the start or end of a connection.
type Watch struct {
	Kind string
	Doc  string `json:",omitempty"`
	Node int    `json:",omitempty"`
	At   Time
	Data WatchData
}

// WatchData is an event's data as the API has it. In an "open", Version is the `since` that was sent.
type WatchData struct {
	Version     string        `json:"version,omitempty"`
	From        int           `json:"from,omitempty"`
	Text        string        `json:"text,omitempty"`
	Edits       []WatchedEdit `json:"edits,omitempty"`
	Stale       bool          `json:"stale,omitempty"`
	StalenessMS int64         `json:"staleness_ms,omitempty"`
}

// WatchedEdit is an edit within a change.
type WatchedEdit struct {
	ID      string  `json:"id,omitempty"`
	Patches []Patch `json:"patches"`
}

// Totals is the pool as the API has it.
type Totals struct {
	Day   string `json:"day"`
	Limit int64  `json:"limit"`
	Spent int64  `json:"spent"`
	Held  int64  `json:"held"`
	Stale bool   `json:"stale"`
}

// Pool is one look at today's pool.
type Pool struct {
	Call
	Totals
}

// Limit is one attempt to change the limit. A check never asks for more than Header.Limit.
type Limit struct {
	Call
	Limit int64
}

// Hold is one attempt to reserve tokens.
type Hold struct {
	Call
	Reservation string
	Tokens      int64
	Day         string
	TTL         Time
	ID          string `json:",omitempty"`
	// Short is how many fewer than Tokens a successful answer said that it held.
	Short int64 `json:",omitempty"`
}

// Fault is one fault: it began at From, was undone at To, and the nodes had recovered by Over.
type Fault struct {
	Kind, What     string
	From, To, Over Time
	// Sites need not acknowledge meanwhile.
	Sites []string `json:",omitempty"`
	// Silent nodes need not even answer.
	Silent []string `json:",omitempty"`
	// Link marks a fault of one link, which alone excuses nobody.
	Link bool `json:",omitempty"`
	// Isolated sites could reach no other from Held until To.
	Isolated []string `json:",omitempty"`
	Held     Time     `json:",omitempty"`
	// Exited is when the last node that was told to stop had done so.
	Exited Time `json:",omitempty"`
	// Ready is how long restarted nodes took to say that they were ready.
	Ready Time `json:",omitempty"`
	// ReadyWithin, if set, is how long they may take although another fault overlaps.
	ReadyWithin Time `json:",omitempty"`
	// Ahead, if set, is how far two sites' clocks were ahead.
	Ahead Time `json:",omitempty"`
	// ByClients marks what clients did through the API. It is shown among the faults, but excuses nothing.
	ByClients bool `json:",omitempty"`
	// Failure says how the nodes failed to recover.
	Failure string `json:",omitempty"`
}

// Hiccup is a time when the machine itself was slow, though no fault asked it to be.
type Hiccup struct {
	From, To Time
	// Links says that it was the process which carries the links, so that they were slower than they should be.
	Links bool `json:",omitempty"`
}

// Echo is an acknowledged edit, of this round or an earlier one, sent once more after the sites have converged.
type Echo struct {
	Doc, EditID string
	Attempt
}

// Charge is a row of the ledger as the API has it.
type Charge struct {
	Doc    string `json:"doc"`
	ID     string `json:"id"`
	Tokens int64  `json:"tokens"`
}

// Digest stands for a set of charges, in any order.
type Digest struct {
	Rows, Tokens int64
	Hash         uint64
}

// Add adds a charge to the set.
func (d *Digest) Add(c Charge) {
	h := fnv.New64a()
	fmt.Fprint(h, c.Doc, " ", c.ID, " ", c.Tokens)
	sum := h.Sum64()
	d.Rows, d.Tokens, d.Hash = d.Rows+1, d.Tokens+c.Tokens, d.Hash+(sum^sum>>29)*(sum|1)
}

// Ledger is one site's account of one day, after convergence.
type Ledger struct {
	Node   int
	Day    string
	Totals Totals
	All    Digest
	// Others are the rows of other rounds and other clients.
	Others Digest
	// Rows are this round's. Only the first site's are kept; the digests speak for the rest.
	Rows []Charge `json:",omitempty"`
}

// Closing says how the round ended: faults and edits had stopped at Quiet, and all nodes agreed at Agreed.
type Closing struct {
	Quiet, Agreed Time
	// Failures are the steps of the closing that never succeeded.
	Failures []string `json:",omitempty"`
}

// End ends a main file. Without it the recorder may have sent edits that it did not write down.
type End struct {
	// Skipped counts the edits never made, because no node gave a text to base them on.
	Skipped int64
}
