package api

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/redline"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/past"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/slots"
)

const (
	// compareFor is how long a redline may look for the smallest changes.
	compareFor = 1500 * time.Millisecond
	// maxRedlineContext bounds the bytes of context in one answer, which could otherwise be far longer than the texts.
	maxRedlineContext = 32 << 20
	// changeBytes is what a change takes in memory, besides the texts that it points into.
	changeBytes = 80
)

// newRedlineQueue runs few redlines at once, even on a large machine, since each holds two whole texts, and may work for over a second.
func newRedlineQueue() *slots.FairQueue {
	return slots.NewFairQueue(min(max(1, runtime.GOMAXPROCS(0)/4), 2))
}

type redlineAnswer struct {
	From    string           `json:"from"`
	To      string           `json:"to"`
	Changes []redline.Change `json:"changes"`
	Stale   bool             `json:"stale"`
}

func (s *server) redline(c *call) error {
	q := c.query()
	from, to, around := q.version("from"), q.version("to"), q.number("context", usualContext, 0, maxContext)
	if from == "" {
		q.refuse("from is required: give @name or a version")
	}
	if q.err != nil {
		return q.err
	}
	ctx, cancel := c.req.Deadline()
	defer cancel()
	old, err := c.findSide(from)
	if err != nil {
		return err
	}
	new, err := c.findSide(to)
	if err != nil {
		return err
	}
	answer := redlineAnswer{From: old.version, To: new.version}
	err = s.redlines.Run(ctx, c.who.name(), func() (err error) {
		answer.Changes, err = c.compare(old, new, around)
		return err
	})
	if err != nil {
		return err
	}
	answer.Stale = c.stale()
	c.begin()
	answer.stream(c.w)
	return nil
}

// side is one of a redline's two texts, which this site is known to have.
type side struct {
	version string
	name    string // if it is a named version
	isPast  bool   // it may no longer be usable, and the history then gives it
}

var errNeverSeen = problem.New(problem.NotFound, "you have no place in this document yet: read it, and PUT its version to seen")

// findSeen looks up the caller's place, however old it is.
func (c *call) findSeen() (side, error) {
	version, err := c.myPlace()
	if err != nil || version == "" {
		return side{}, cmp.Or[error](err, errNeverSeen)
	}
	text, err := past.ReadPastOp.Do(&c.req, past.PastRead{Doc: c.doc, Caller: c.who.name(), Version: version, Range: &docs.Range{}})
	return side{version: version, isPast: true}, cmp.Or(err, clause.CheckLength(text.Length))
}

// findSide looks up @name, a version, seen, or for nothing the newest text. It may wait, but copies no text.
func (c *call) findSide(which string) (side, error) {
	if which == "seen" {
		return c.findSeen()
	}
	if name, named := strings.CutPrefix(which, "@"); named {
		version, err := c.readVersion(name, false)
		if err != nil {
			return side{}, err
		}
		return side{version: version.Version, name: name}, clause.CheckLength(version.Length)
	}
	text, err := c.readPart(docs.Read{Doc: c.doc, At: which, Range: &docs.Range{}})
	if err != nil {
		return side{}, err
	}
	return side{version: text.Version}, clause.CheckLength(text.Length)
}

func (c *call) readSide(which side) (string, error) {
	if which.isPast {
		text, err := past.ReadPastOp.Do(&c.req, past.PastRead{Doc: c.doc, Caller: c.who.name(), Version: which.version})
		return text.Text, err
	}
	if which.name == "" {
		text, err := docs.ReadOp.Do(&c.req, docs.Read{Doc: c.doc, At: which.version})
		return text.Text, err
	}
	version, err := c.readVersion(which.name, true)
	if err == nil && version.Version != which.version {
		err = problem.New(problem.Behind, "a race for the name %s has just been settled: ask again", which.name)
	}
	return version.Text, err
}

func (c *call) compare(old, new side, around int) ([]redline.Change, error) {
	oldText, err := c.readSide(old)
	if err != nil {
		return nil, err
	}
	newText, err := c.readSide(new)
	if err != nil {
		return nil, err
	}
	changes := redline.Compare(oldText, newText, around, time.Now().Add(min(compareFor, time.Until(c.req.Due())/2)))
	contextBytes := 0
	for _, change := range changes {
		contextBytes += len(change.Before) + len(change.After)
	}
	if contextBytes > maxRedlineContext {
		return nil, problem.New(problem.TooLarge, "these texts differ in %d places: ask for less context", len(changes))
	}
	return changes, c.chargeAnswer(len(oldText) + len(newText) + len(changes)*changeBytes)
}

// stream writes the answer in pieces, since a JSON encoder would first copy each long string whole.
func (a redlineAnswer) stream(w io.Writer) {
	b := appendQuoted([]byte(`{"from":`), a.From)
	b = appendQuoted(append(b, `,"to":`...), a.To)
	b = fmt.Appendf(b, `,"stale":%t,"changes":[`, a.Stale)
	for i, change := range a.Changes {
		if i > 0 {
			b = append(b, ',')
		}
		b = fmt.Appendf(b, `{"at":%d,"new_at":%d`, change.At, change.NewAt)
		for _, field := range [...]struct{ name, text string }{
			{"before", change.Before}, {"deleted", change.Deleted}, {"inserted", change.Inserted}, {"after", change.After},
		} {
			b = fmt.Appendf(b, `,"%s":"`, field.name)
			for rest := field.text; rest != ""; {
				b, rest = appendPiece(b, rest)
				if len(b) < textPiece {
					continue
				}
				if _, err := w.Write(b); err != nil {
					return
				}
				b = b[:0]
			}
			b = append(b, '"')
		}
		b = append(b, '}')
	}
	w.Write(append(b, "]}\n"...))
}
