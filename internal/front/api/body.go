package api

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	maxEditBody  = 16 << 20
	maxOtherBody = 16 << 10
	// smallBody is the size of the pooled buffers. Anything larger is counted against the node's pool for bodies,
	// as it arrives, so that declaring a large body and sending nothing takes none of the pool.
	smallBody = 16 << 10
	// parsedPatchBytes is what a patch takes on its way to the log: parsed, in a slice that grows, and encoded.
	parsedPatchBytes = 64
	// A body has bodyWithin to arrive, and that long again after each bodyProgress bytes.
	bodyWithin   = 4 * time.Second
	bodyProgress = 256 << 10
)

var (
	// The network or a pause of this node may be to blame, and a client takes a 400 as final.
	errSlowBody = problem.New(problem.Overloaded, "the body did not arrive within %v: send it again, all at once", bodyWithin)
)

// body is a request's bytes, in a pooled buffer or on the budget.
type body struct {
	bytes []byte
	small *[smallBody]byte
	taken int
	owner caller // of what was taken
}

var smallBuffers = sync.Pool{New: func() any { return new([smallBody]byte) }}

// recycle gives up the bytes but not the budget, which then stands for what was parsed from them.
func (b *body) recycle() {
	if b.small != nil {
		smallBuffers.Put(b.small)
	}
	b.bytes, b.small = nil, nil
}

func (s *server) release(b *body) {
	b.recycle()
	if b.taken > 0 {
		s.bodies.Give(b.owner.name(), b.taken)
	}
}

// readBody fills b, which the caller must release whatever the outcome.
func (s *server) readBody(c *call, b *body, limit int) error {
	limit = min(limit, s.largestBody)
	if c.r.ContentLength > int64(limit) {
		if !strings.EqualFold(c.r.Header.Get("Expect"), "100-continue") {
			drain(c)
		}
		return tooLarge(limit)
	}
	b.owner = c.who
	b.small = smallBuffers.Get().(*[smallBody]byte)
	b.bytes = b.small[:0]
	for progress := bodyProgress; ; {
		if len(b.bytes) == cap(b.bytes) && !s.grow(b, c.r.ContentLength, limit) {
			drain(c)
			return heavy.ErrNoRoomForBody
		}
		n, err := c.r.Body.Read(b.bytes[len(b.bytes):cap(b.bytes)])
		b.bytes = b.bytes[:len(b.bytes)+n]
		switch {
		case len(b.bytes) > limit:
			drain(c)
			return tooLarge(limit)
		case err == io.EOF:
			return s.authorize(c) // The body may have been kept back for minutes.
		case errors.Is(err, os.ErrDeadlineExceeded):
			return errSlowBody
		case err != nil:
			return problem.New(problem.BadRequest, "the body was cut short (%v): send it again", err)
		case len(b.bytes) >= progress:
			if err := c.lapse(); err != nil {
				return err
			}
			progress = len(b.bytes) + bodyProgress
			setReadDeadline(c.w, bodyWithin)
		}
	}
}

// grow leaves a byte beyond the end, in which to find the end or the excess.
func (s *server) grow(b *body, declared int64, limit int) bool {
	if declared >= 0 {
		limit = int(declared)
	}
	size := min(4*cap(b.bytes), limit+1)
	if !s.bodies.Take(b.owner.name(), size-b.taken) {
		return false
	}
	larger := wire.Append(make([]byte, 0, size), b.bytes)
	b.recycle()
	b.bytes, b.taken = larger, size
	return true
}

// readPatches is readBody for a request that may hold very many patches.
func (s *server) readPatches(c *call, b *body, limit int) error {
	if err := s.readBody(c, b, limit); err != nil {
		return err
	}
	return s.makeRoomForPatches(b)
}

// makeRoomForPatches counts what parsing will make of a body, if that is more than the body itself.
func (s *server) makeRoomForPatches(b *body) error {
	if b.taken == 0 || bytes.Count(b.bytes, []byte("{"))*parsedPatchBytes <= b.taken {
		return nil
	}
	needed := countObjects(b.bytes) * parsedPatchBytes
	switch {
	case needed <= b.taken:
		return nil
	case needed > s.bodies.Largest():
		return problem.New(problem.TooLarge, "this node has the memory for %d patches in one request: split it into several, or have the operator raise --memory",
			s.bodies.Largest()/parsedPatchBytes-1)
	case !s.bodies.Enlarge(b.owner.name(), b.taken, needed):
		return heavy.ErrNoRoomForBody
	}
	b.taken = needed
	return nil
}

// countObjects is exact for valid JSON.
func countObjects(json []byte) (count int) {
	quoted := false
	for i := 0; i < len(json); i++ {
		switch c := json[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == '{' && !quoted:
			count++
		}
	}
	return count
}

// drain reads on, because many clients look at no answer until they have sent everything.
func drain(c *call) { _, _ = io.CopyN(io.Discard, c.r.Body, 4*maxEditBody) }

func tooLarge(limit int) error {
	return problem.New(problem.TooLarge, "this request may be up to %d bytes: split it into several", limit)
}

// decode reads a small JSON body, as strictly as an edit's.
func (s *server) decode(c *call, into any) error {
	var b body
	defer s.release(&b)
	return s.decodeLarge(c, &b, maxOtherBody, into)
}

// decodeLarge is decode for a body that may be large. The caller releases b only once it is done with
// what was decoded, because the memory that was counted for the bytes then stands for that.
func (s *server) decodeLarge(c *call, b *body, limit int, into any) error {
	if err := s.readBody(c, b, limit); err != nil {
		return err
	}
	return c.unknownFields.unmarshal(b.bytes, into)
}

// decodeIfAny is decode for a body that may be left out.
func (s *server) decodeIfAny(c *call, into any) error {
	if c.r.ContentLength == 0 {
		return nil
	}
	var b body
	defer s.release(&b)
	if err := s.readBody(c, &b, maxOtherBody); err != nil || len(b.bytes) == 0 {
		return err
	}
	return c.unknownFields.unmarshal(b.bytes, into)
}

// nullIsAbsent keeps a default that the handler has put in a field, which null would otherwise make zero.
var nullIsAbsent = jsonv1.MergeWithLegacySemantics(true)

// unmarshal is for a route that ignores unknown fields.
func unmarshal(bytes []byte, into any) error { return unknownFields{}.unmarshal(bytes, into) }

func (rule unknownFields) unmarshal(bytes []byte, into any) error {
	if err := json.Unmarshal(bytes, into, nullIsAbsent); err != nil {
		return malformed(err)
	}
	if err := rule.check(bytes, into); err != nil {
		return malformed(err)
	}
	return nil
}

func malformed(err error) error {
	return problem.New(problem.BadRequest, "mend the request's JSON: %.300s", err.Error())
}
