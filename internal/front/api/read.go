package api

import (
	"math"
	"slices"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

// state says which text an answer speaks of, and how old that may be.
type state struct {
	Version string `json:"version"`
	Length  int    `json:"length" jsonschema:"of the whole document, in code points"`
	staleness
}

// stateOf is for a call that is about to answer. Its figure counts the wait for the audit record.
func (c *call) stateOf(t docs.Text) state {
	began := time.Now()
	c.out.awaitRecord()
	return state{t.Version, t.Length, stalenessOf(min(t.Staleness, longestAge) + time.Since(began).Truncate(time.Millisecond))}
}

type readAnswer struct {
	Text string `json:"text"`
	Site string `json:"site"`
	state
}

// read takes the parameters that choose a version and a range.
func (q *query) read(doc string) docs.Read {
	// fresh rules out a text that lacks an acknowledged edit. Off because it waits for another site, and fails at one that is cut off; a client
	// turns it on before acting on what others wrote. Its gain was not measured; see journal/decisions/staying-fresh.md.
	read := docs.Read{Doc: doc, After: q.Get("after"), At: q.version("at"), Fresh: q.flag("fresh")}
	if q.Has("from") || q.Has("to") {
		from := min(q.number("from", 0, 0, math.MaxInt), maxOffset)
		to := min(q.number("to", maxOffset, 0, math.MaxInt), maxOffset)
		if to < from {
			q.refuse("from must not be beyond to")
		}
		read.Range = &docs.Range{From: from, To: to}
	}
	return read
}

var localParameter = parameter{"local", "boolean", "by this site's own copy, and never through another site"}

var textParameters = slices.Concat(readParameters, []parameter{localParameter})

// read streams a readAnswer, so that many readers of one text share it. The
// staleness comes last, and counts the time that the text took to send.
func (s *server) read(c *call) error {
	q := c.query()
	read := q.read(c.doc)
	if q.flag(localParameter.name) {
		c.req.Context = node.AtThisSite(c.req.Context)
	}
	if q.err != nil {
		return q.err
	}
	text, err := docs.ReadOp.Do(&c.req, read)
	if err == nil {
		err = c.chargeAnswer(len(text.Text))
	}
	if err != nil {
		return err
	}
	began := time.Now()
	buffer := textBuffers.Get().(*[]byte)
	defer textBuffers.Put(buffer)
	c.begin()

	b := append((*buffer)[:0], `{"text":"`...)
	for rest := text.Text; rest != ""; {
		b, rest = appendPiece(b, rest)
		if rest != "" {
			if _, err := c.w.Write(b); err != nil {
				return nil
			}
			b = b[:0]
		}
	}
	text.Staleness = min(text.Staleness, longestAge) + time.Since(began)
	state := c.stateOf(text)
	b = strconv.AppendInt(append(b, `","length":`...), int64(state.Length), 10)
	b = appendQuoted(append(b, `,"version":`...), state.Version)
	b = appendQuoted(append(b, `,"site":`...), s.node.Site())
	b = strconv.AppendBool(append(b, `,"stale":`...), state.Stale)
	b = strconv.AppendInt(append(b, `,"staleness_ms":`...), state.StalenessMS, 10)
	*buffer = append(b, "}\n"...)
	c.w.Write(*buffer)
	return nil
}

const textPiece = 64 << 10

var textBuffers = sync.Pool{New: func() any { return new([]byte) }}

// appendPiece escapes the start of text, without quotes, and returns what is left.
func appendPiece(b []byte, text string) (_ []byte, rest string) {
	n := min(len(text), textPiece)
	for n < len(text) && !utf8.RuneStart(text[n]) {
		n++
	}
	start := len(b)
	b = appendQuoted(b, text[:n])
	return append(b[:start], b[start+1:len(b)-1]...), text[n:]
}

type passagesAnswer struct {
	state
	Passages []passage `json:"passages"`
}

// passageBytes is about what a passage takes in memory.
const passageBytes = 40

type passage struct {
	From    int    `json:"from"`
	To      int    `json:"to"`
	Author  string `json:"author"`
	Agent   bool   `json:"agent,omitzero"`
	Overlap bool   `json:"overlap,omitzero" jsonschema:"in a conflict that nobody has settled"`
}

func (s *server) passages(c *call) error {
	q := c.query()
	read := q.read(c.doc)
	if q.flag(localParameter.name) {
		c.req.Context = node.AtThisSite(c.req.Context)
	}
	if q.err != nil {
		return q.err
	}
	read.Passages, read.MarkNames = true, c.who.credential != nil
	text, err := docs.ReadOp.Do(&c.req, read)
	if err == nil {
		err = c.chargeAnswer(len(text.Passages) * passageBytes)
	}
	if err != nil {
		return err
	}
	return c.reply(passagesAnswer{c.stateOf(text), passagesOf(text)})
}

func passagesOf(text docs.Text) []passage {
	passages := make([]passage, len(text.Passages))
	for i, p := range text.Passages {
		passages[i] = passage{p.From, p.To, p.Author.Name, p.Author.Agent, p.Overlap}
	}
	return passages
}
