package drive

import (
	"fmt"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

const writers = 550

// base is a read to make an edit from. Patches fall between first and last, so that the author knows both their neighbours.
type base struct {
	read        *record.Read
	words       []record.Word
	first, last int
}

func newBase(read *record.Read) (*base, bool) {
	words, err := record.Parse(read.Answer.Text)
	b := &base{read: read, words: words, last: len(words)}
	if read.From > 0 {
		b.first++
	}
	if read.From+len(words)*record.Width < read.Answer.Length {
		b.last--
	}
	return b, err == nil && b.first <= b.last
}

// idPrefix begins the IDs of one round's edits.
func (r *Round) idPrefix() string { return fmt.Sprintf("%s/%d.%d-", Writer, r.Seed, r.Number) }

// newID gives counted IDs, which arrive out of order and leave gaps, and now and then a free-form one.
func (c *client) newID() string {
	writer := c.random.IntN(writers)
	n := c.ids[writer].Add(1)
	if c.chance(0.05) {
		return fmt.Sprintf("%s%d-%d free form %d!", c.idPrefix(), c.Recorder, writer, n)
	}
	return fmt.Sprintf("%s%d-%d:%d", c.idPrefix(), c.Recorder, writer, n)
}

// shape draws how many words a patch deletes and inserts. Concurrent rewrites are all kept, so a text that has grown is cut harder.
func (c *client) shape(b *base) (deletes, inserts int) {
	switch grown := b.read.Answer.Length > c.doc.words*record.Width; {
	case !c.agent && c.chance(0.15):
		return 1, 0
	case !c.agent:
		return 0, 1
	case grown && c.chance(0.1):
		return 1 + c.random.IntN(12), 0
	case grown:
		return 3 + c.random.IntN(10), 1 + c.random.IntN(3)
	}
	return 1 + c.random.IntN(5), 1 + c.random.IntN(7)
}

// begin starts a content, and sets aside names for the words that it may insert.
func (c *client) begin(b *base, id string, words int) *record.Edit {
	counts := uint64((words + record.MaxWords - 1) / record.MaxWords)
	return &record.Edit{
		Request: record.Request{ID: id, Base: b.read.Answer.Version},
		Serial:  record.NewSerial(c.Number, c.Recorder, c.count.Add(counts)-counts+1),
		Doc:     c.doc.name, Needs: b.read.Needs,
		BaseNewest: b.read.Sent - time.Duration(min(b.read.Answer.StalenessMS, 1<<40))*time.Millisecond,
	}
}

// compose makes an edit of one patch or, for some agents, two: apart, touching, or at the same offset.
func (c *client) compose(b *base, id string) *record.Edit {
	if c.bulk != nil {
		return c.composeBulk(b, id)
	}
	e := c.begin(b, id, record.MaxWords)
	patches, written := 1, 0
	if c.agent {
		e.Tokens = 60 + c.random.Int64N(241)
		if c.chance(0.15) {
			patches = 2
		}
	}
	at := b.first + c.random.IntN(b.last-b.first+1)
	e.Result = append(e.Result, b.words[max(at-1, 0):at]...)
	for i := range patches {
		if i > 0 {
			kept := min(c.random.IntN(3), b.last-at)
			e.Result, at = append(e.Result, b.words[at:at+kept]...), at+kept
		}
		deletes, inserts := c.shape(b)
		if deletes = min(deletes, b.last-at); deletes == 0 || i < patches-1 && c.chance(0.3) {
			deletes, inserts = 0, max(inserts, 1)
		}
		for range inserts {
			e.Result, written = append(e.Result, e.Serial.Word(written)), written+1
		}
		e.Patches = append(e.Patches, record.Patch{
			At: b.read.From + at*record.Width, Delete: deletes * record.Width, Insert: record.Spell(e.Result[len(e.Result)-inserts:]),
		})
		e.Deleted, at = append(e.Deleted, b.words[at:at+deletes]...), at+deletes
	}
	e.Result = append(e.Result, b.words[at:min(at+1, len(b.words))]...)
	return e
}

// composeAnother makes a second content for an ID. It inserts, because two deletes under one ID could not be told apart in a stream.
func (c *client) composeAnother(b *base, id string) *record.Edit {
	for {
		if e := c.compose(b, id); e.Patches[0].Insert != "" {
			return e
		}
	}
}

// spoil makes an edit wrong. Its first patch stays sound, to show if it is applied in part.
func (c *client) spoil(e *record.Edit, b *base) {
	e.Flaw = "bad_request"
	other := c.docs[c.random.IntN(len(c.docs))]
	switch roll := c.random.IntN(5); {
	case roll == 0:
		e.Tokens = -1 - e.Tokens
	case roll == 1:
		e.Patches = append(e.Patches, record.Patch{At: b.read.Answer.Length + 1}, e.Patches[0])
	case roll == 2 && other != c.doc:
		e.Base = other.acked.Load().version
	case roll == 3:
		// A version is opaque, but one that differs in the middle is surely not the system's own.
		middle, forged := len(e.Base)/2, "A"
		if strings.EqualFold(e.Base[middle:middle+1], forged) {
			forged = "B"
		}
		e.Base = e.Base[:middle] + forged + e.Base[middle+1:]
	default:
		e.Flaw = "out_of_range"
		e.Patches = append(e.Patches, record.Patch{At: b.read.Answer.Length, Delete: 1})
	}
}
