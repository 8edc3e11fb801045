package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/client_golang/prometheus"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	maxBatch = 1000
	// maxQuotedInBatch is the bytes of present wordings after which outdated edits get none. Each may have 256 KB.
	maxQuotedInBatch = 1 << 20
	// shedPerRequest refused edits of a batch cost a node about as much as one refused request.
	shedPerRequest = 8
)

type batchRequest struct {
	Edits []struct {
		Doc string `json:"doc"`
		describedEdit
	} `json:"edits" jsonschema:"up to 1,000, in any documents"`
}

type batchedEdit struct {
	Doc string `json:"doc"`
	editRequest
}

// batchAnswer describes what editBatch writes by hand.
type batchAnswer struct {
	Results []struct {
		Status     int              `json:"status" jsonschema:"what the edit would have got alone: with 200 or 202 come the fields of an acknowledgement, and otherwise those of an error"`
		ID         string           `json:"id,omitzero"`
		Version    string           `json:"version,omitzero"`
		Tokens     *int64           `json:"tokens,omitzero"`
		Day        string           `json:"day,omitzero"`
		Duplicate  bool             `json:"duplicate,omitzero"`
		Overlap    bool             `json:"overlap,omitzero"`
		ToCheck    int              `json:"to_check,omitzero"`
		State      reviews.State    `json:"state,omitzero"`
		Owner      string           `json:"owner,omitzero"`
		Current    *reviews.Wording `json:"current,omitzero"`
		Type       string           `json:"type,omitzero"`
		Title      string           `json:"title,omitzero"`
		Code       problem.Code     `json:"code,omitzero"`
		Detail     string           `json:"detail,omitzero"`
		Cap        string           `json:"cap,omitzero"`
		RetryAfter int              `json:"retry_after,omitzero" jsonschema:"in seconds, where an edit alone would have had the header Retry-After"`
	} `json:"results" jsonschema:"one for each edit, in the same order"`
}

// editBatch makes many edits. Each is checked, counted against its credential and answered as if it had come alone.
func (s *server) editBatch(c *call) error {
	var b body
	defer s.release(&b)
	if err := s.readPatches(c, &b, maxEditBody); err != nil {
		return err
	}
	items, err := splitBatch(b.bytes)
	if err != nil {
		return err
	}
	batch := batch{outcomes: make([]outcome, len(items))}
	paid, overRate := c.who.countBatch(len(items))
	triage := s.newTriage(c)
	for i, item := range items {
		if i >= paid {
			batch.outcomes[i].err = overRate
			continue
		}
		if batch.outcomes[i].err = triage.refusal(item); batch.outcomes[i].err != nil {
			continue
		}
		edit, request, err := c.who.batchedEdit(item)
		batch.outcomes[i] = outcome{doc: edit.Doc, id: edit.ID, err: err}
		if err == nil {
			batch.add(c, i, edit, request)
		}
	}
	b.recycle()

	results := newResults(len(items))
	var failures []error
	for _, o := range batch.finish(&c.req) {
		if o.err != nil && !results.isOverload(o.err) {
			failures = append(failures, o.err)
		}
		if o.doc != "" && c.who.permit(toEdit, o.doc) != nil {
			o = outcome{err: service.ErrLapsed}
		}
		s.recordWording(c, o.doc, &o.Proposed)
		if o.err != nil {
			results.refuse(o.err)
		} else {
			results.acknowledge(o.id, s.otherOwner(o.doc), o.Proposed)
		}
	}
	s.recordRefusal(c, failures...)
	if results.overloaded > 0 {
		s.shed.note()
	}
	if results.overloaded == len(items) { // An acknowledgement is never held back.
		s.shed.hold(&c.req, (results.overloaded+shedPerRequest-1)/shedPerRequest)
	}
	c.w.Header()["Content-Type"] = jsonType
	answer := results.finish()
	c.w.Header().Set("Content-Length", strconv.Itoa(len(answer))) // Chunks would take one more write.
	c.w.Write(answer)
	return nil
}

// batch makes its plain edits together, and meanwhile each of its suggestions and copies apart.
type batch struct {
	outcomes  []outcome
	plain     []docs.Edit
	places    []int // of the plain edits among the outcomes
	proposing sync.WaitGroup
	quoted    atomic.Int64 // bytes of present wordings
}

type outcome struct {
	reviews.Proposed
	doc, id string
	err     error
}

func (b *batch) add(c *call, place int, edit docs.Edit, request editRequest) {
	mode, copies := request.mode(), request.copies
	if mode == review.Merge && copies == nil {
		b.plain = slices.Grow(b.plain, len(b.outcomes)-place)
		b.plain, b.places = append(b.plain, edit), append(b.places, place)
		return
	}
	b.addApart(c, &b.outcomes[place], edit, mode, copies)
}

func (b *batch) addApart(c *call, o *outcome, edit docs.Edit, mode review.Mode, copies map[int]*operation.Copy) {
	b.proposing.Go(func() {
		defer problem.Survive(&o.err)
		request := &c.req
		if mode == review.Suggest {
			request = c.suggesting()
		}
		if copies != nil {
			o.Proposed, _, o.err = editStructure(request, c.who.withCopies(edit, copies), mode)
		} else {
			o.Proposed, o.err = reviews.ProposeOp.Do(request, proposalOf(edit, mode))
		}
		if o.Current != nil && b.quoted.Add(int64(len(o.Current.Text))) > maxQuotedInBatch {
			o.Current = nil
		}
	})
}

func (b *batch) finish(r *dispatch.Request) []outcome {
	results, err := docs.EditsOp.Do(r, b.plain)
	for i, place := range b.places {
		o, result := &b.outcomes[place], docs.Outcome{Err: err}
		if err == nil {
			result = results[i]
		}
		o.Ack, o.State, o.err = result.Ack, reviews.Applied, result.Err
	}
	b.proposing.Wait()
	return b.outcomes
}

// countBatch counts edits against the credential's rate, and returns how many fit, with the refusal for the rest.
func (who caller) countBatch(edits int) (paid int, err error) {
	if who.credential == nil || who.credential.CountAll(edits-1) {
		return edits, nil
	}
	for paid = 1; paid < edits; paid++ { // The request itself has paid for the first.
		if err := who.credential.Count(); err != nil {
			return paid, err
		}
	}
	return edits, nil
}

// batchedEdit makes the checks that the route and the handler of a single edit make.
func (who caller) batchedEdit(item []byte) (docs.Edit, editRequest, error) {
	request, err := parseBatchedEdit(item)
	if err == nil {
		err = checkName("document", request.Doc)
	}
	if err == nil {
		err = who.permit(toEdit, request.Doc)
	}
	if err != nil {
		return docs.Edit{}, editRequest{}, err
	}
	edit, err := who.checkedEdit(request.Doc, request.editRequest)
	return edit, request.editRequest, err
}

// splitBatch returns the JSON of each edit, as parts of the body. It lets through
// bad UTF-8 and repeated names, so that they fail only the edit that has them.
func splitBatch(body []byte) ([][]byte, error) {
	var p parser
	p.tokens.Reset(bytes.NewBuffer(body), jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
	var items [][]byte
	lists := 0
	for p.open('{', "the body must be an object"); p.more('}'); {
		if name := p.name(); string(name) != "edits" {
			p.skipUnknown(name, reflect.TypeFor[batchRequest]())
			continue
		}
		lists++
		for p.open('[', "edits must be an array"); p.more(']'); {
			if len(items) == maxBatch {
				return nil, problem.New(problem.TooLarge, "a request may have up to %d edits: split it into several", maxBatch)
			}
			size := len(p.value())
			end := int(p.tokens.InputOffset())
			items = append(items, body[end-size:end])
		}
	}
	if _, err := p.tokens.ReadToken(); err != io.EOF {
		p.fail(errors.New("something follows the object"))
	}
	if lists != 1 {
		p.fail(errors.New("the body needs one list named edits"))
	}
	if p.err != nil {
		return nil, malformed(p.err)
	}
	return items, nil
}

// results writes a batchAnswer.
type results struct {
	bytes      []byte
	overloaded int

	// An overloaded node refuses many edits for one reason, and encodes that once.
	lastError   error
	lastCode    problem.Code
	lastRefusal []byte
	lastCounter prometheus.Counter
}

func newResults(count int) *results {
	return &results{bytes: append(make([]byte, 0, 16+count*256), `{"results":[`...)}
}

func (r *results) separate() {
	if r.bytes[len(r.bytes)-1] != '[' {
		r.bytes = append(r.bytes, ',')
	}
}

func (r *results) acknowledge(id, owner string, result reviews.Proposed) {
	r.separate()
	r.bytes = strconv.AppendInt(append(r.bytes, `{"status":`...), int64(statusOfState(result.State)), 10)
	r.bytes = append(appendProposed(append(r.bytes, ','), id, owner, result), '}')
}

// isOverload is true only of the error that was last written.
func (r *results) isOverload(err error) bool {
	return err == r.lastError && r.lastCode == problem.Overloaded
}

func (r *results) refuse(err error) {
	if err != r.lastError {
		result := struct {
			problemAnswer
			RetryAfter int `json:"retry_after,omitzero"`
		}{problemAnswer: answerFor(err)}
		if result.Status == http.StatusTooManyRequests || result.Status == http.StatusServiceUnavailable {
			result.RetryAfter = 1
		}
		r.lastError, r.lastCode, r.lastCounter = err, result.Code, refusals.WithLabelValues(string(result.Code))
		r.lastRefusal, _ = json.Marshal(result, jsontext.AllowInvalidUTF8(true)) // Our own plain type.
	}
	if r.lastCode == problem.Overloaded {
		r.overloaded++
	}
	r.lastCounter.Inc()
	r.separate()
	r.bytes = append(r.bytes, r.lastRefusal...)
}

func (r *results) finish() []byte { return append(r.bytes, "]}\n"...) }
