package api

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/problem"
)

// editTerms is what an edit and a replace have in common.
type editTerms struct {
	ID          string `json:"id" jsonschema:"1 to 128 printable ASCII characters, best <writer>:<n>"`
	Base        string `json:"base" jsonschema:"the version that the author read"`
	Tokens      int64  `json:"tokens,omitzero" jsonschema:"the edit's cost"`
	Reservation string `json:"reservation,omitzero" jsonschema:"the hold that this edit settles"`
	Author      string `json:"author,omitzero" jsonschema:"with security on, only the credential's name"`
	Mode        string `json:"mode,omitzero" jsonschema:"merge, which is the default; suggest; or if_unchanged"`
	Reason      string `json:"reason,omitzero" jsonschema:"why, for reviewers and the history"`
}

type editRequest struct {
	editTerms
	Patches  []docs.Patch `json:"patches"`
	Compared bool         `json:"compared"`

	copies map[int]*operation.Copy // by the index of its patch
}

// describedEdit is an editRequest as a client sends it.
type describedEdit struct {
	editTerms
	Patches  []describedPatch `json:"patches"`
	Compared bool             `json:"compared,omitzero" jsonschema:"the patches come from comparing two texts, so what they keep is no proof of where formatting and notes belong"`
}

type describedPatch struct {
	docs.Patch
	Copy *operation.Copy `json:"copy,omitzero" jsonschema:"in the place of insert: words of this document, with their formatting and notes"`
}

type ackAnswer struct {
	ID        string           `json:"id"`
	Version   string           `json:"version"`
	Tokens    *int64           `json:"tokens,omitzero" jsonschema:"may be absent for a duplicate"`
	Day       string           `json:"day,omitzero" jsonschema:"the start of the pool day charged; may be absent for a duplicate"`
	Duplicate bool             `json:"duplicate"`
	Overlap   bool             `json:"overlap,omitzero" jsonschema:"it conflicts with an edit that the site had already"`
	ToCheck   int              `json:"to_check,omitzero" jsonschema:"the notes, pictures, links and fields that it put on that list; may be absent for a duplicate"`
	State     reviews.State    `json:"state" jsonschema:"applied with 200. With 202 it is pending or outdated, or rejected for a retry of a suggestion that has been"`
	Owner     string           `json:"owner,omitzero" jsonschema:"the URL of the node of this site that hosts the document, if that is another: requests sent there skip a hop"`
	Current   *reviews.Wording `json:"current,omitzero" jsonschema:"what stands at version in the place of the words of an outdated edit"`
}

// edit is the main job.
func (s *server) edit(c *call) error {
	var b body
	defer s.release(&b)
	if err := s.readPatches(c, &b, maxEditBody); err != nil {
		return err
	}
	request, err := parseEdit(b.bytes)
	b.recycle()
	if err != nil {
		return err
	}
	edit, err := c.who.checkedEdit(c.doc, request)
	if err != nil {
		return err
	}
	if request.copies != nil {
		return s.sendStructureEdit(c, c.who.withCopies(edit, request.copies), request.mode())
	}
	if request.mode() != review.Merge {
		return s.propose(c, proposalOf(edit, request.mode()))
	}
	ack, err := docs.EditOp.Do(&c.req, edit)
	if err != nil {
		if problem.Has(err, problem.Overloaded) {
			s.shed.hold(&c.req, 1)
		}
		return err
	}
	return s.acknowledge(c, edit.ID, ack)
}

// checkedEdit checks an edit's form, and the caller's right to its terms.
func (who caller) checkedEdit(doc string, request editRequest) (docs.Edit, error) {
	edit, err := who.newEdit(doc, request.editTerms)
	if err != nil {
		return docs.Edit{}, err
	}
	if request.Compared && (request.mode() != review.Merge || request.copies != nil) {
		return docs.Edit{}, problem.New(problem.BadRequest, "an edit with compared must be in the mode merge, and have no copy: use a replace, which compares by itself")
	}
	edit.Patches, edit.IsComparison = request.Patches, request.Compared
	return edit, checkPatches(edit.Patches)
}

// newEdit checks the terms' form and the caller's right to them.
func (who caller) newEdit(doc string, t editTerms) (docs.Edit, error) {
	if err := checkID(t.ID); err != nil {
		return docs.Edit{}, err
	}
	if t.Base == "" {
		return docs.Edit{}, problem.New(problem.BadRequest, "base is required: give the version that you read")
	}
	if err := checkTokens("tokens", t.Tokens, 0); err != nil {
		return docs.Edit{}, err
	}
	if err := who.checkMode(doc, t); err != nil {
		return docs.Edit{}, err
	}
	author, err := who.author(t)
	if err != nil {
		return docs.Edit{}, err
	}
	return docs.Edit{Doc: doc, ID: t.ID, Base: t.Base, Tokens: t.Tokens, Hold: t.Reservation, Author: author, Reason: t.Reason, Connection: who.connection}, nil
}

var ackBuffers = sync.Pool{New: func() any { return new([512]byte) }}

// acknowledge writes an ackAnswer by hand, which allocates nothing.
func (s *server) acknowledge(c *call, id string, ack docs.Ack) error {
	buffer := ackBuffers.Get().(*[512]byte)
	defer ackBuffers.Put(buffer)
	b := appendAck(append(buffer[:0], '{'), id, s.otherOwner(c.doc), ack, reviews.Applied)
	c.w.Header()["Content-Type"] = jsonType
	c.w.Write(append(b, "}\n"...))
	return nil
}

// otherOwner is the URL of the node of this site that hosts a document, or empty if that is this one.
func (s *server) otherOwner(doc string) string {
	if owner := s.node.Owner(doc); owner.Node != s.node.Name() {
		return owner.URL
	}
	return ""
}

// appendAck writes the fields of an ackAnswer, without the braces.
func appendAck(b []byte, id, owner string, ack docs.Ack, state reviews.State) []byte {
	b = appendQuoted(append(b, `"id":`...), id)
	b = appendQuoted(append(b, `,"version":`...), ack.Version)
	if !ack.Duplicate || !ack.Day.IsZero() {
		b = strconv.AppendInt(append(b, `,"tokens":`...), ack.Tokens, 10)
		b = ack.Day.UTC().AppendFormat(append(b, `,"day":"`...), time.RFC3339Nano)
		b = append(b, '"')
	}
	b = strconv.AppendBool(append(b, `,"duplicate":`...), ack.Duplicate)
	if ack.Overlap {
		b = append(b, `,"overlap":true`...)
	}
	if owner != "" {
		b = appendQuoted(append(b, `,"owner":`...), owner)
	}
	if ack.ToCheck > 0 {
		b = strconv.AppendInt(append(b, `,"to_check":`...), int64(ack.ToCheck), 10)
	}
	return append(append(append(b, `,"state":"`...), state...), '"')
}

// appendQuoted is for strings known to be valid UTF-8.
func appendQuoted(b []byte, s string) []byte {
	b, _ = jsontext.AppendQuote(b, s)
	return b
}

type createAnswer struct {
	Version string `json:"version"`
}

var createParameters = []parameter{{"matter", "string", "the matter in which the name has been filed ahead; no document is created in any other than this or, without it, the one in its name"}}

func (s *server) create(c *call) error {
	if err := s.checkCreatorsMatter(c); err != nil {
		return err
	}
	created, err := docs.CreateOp.Do(&c.req, c.doc)
	if err != nil {
		return err
	}
	c.begin()
	if created.New {
		c.w.WriteHeader(http.StatusCreated)
	}
	writeJSON(c.w, createAnswer{created.Version})
	return nil
}
