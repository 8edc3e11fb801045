package api

import (
	"bytes"
	"cmp"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

// An overloaded node must refuse many more edits than it makes, and parsing and checking them would take a quarter of its time.
// So it first glances at each edit of a batch, for no more than the gates need in order to refuse it.
//
// A glance lets nothing through: an edit that it does not refuse is parsed, checked and put to the gates as usual.
// So the worst that a misread edit can get is an answer which asks for it again.

// triage refuses the edits of one batch that stand no chance.
type triage struct {
	call      *call
	signature string
	edit      docs.Edit // only its document, ID, author and connection are set
	mayEdit   bool      // that document
}

// newTriage returns nil unless the node has lately refused edits for overload.
func (s *server) newTriage(c *call) *triage {
	if !s.shed.isUnderWay() {
		return nil
	}
	return &triage{call: c, signature: c.who.signature(), edit: docs.Edit{Connection: c.who.connection}}
}

// refusal returns nil for an edit that must be read in full. The item is valid JSON.
func (t *triage) refusal(item []byte) error {
	if t == nil {
		return nil
	}
	if doc := glanceAtText(item, `"doc"`); string(doc) != t.edit.Doc {
		t.edit.Doc = string(doc)
		// Only those who may edit a document may learn that it is busy.
		t.mayEdit = checkName("document", t.edit.Doc) == nil && t.call.who.permit(toEdit, t.edit.Doc) == nil
	}
	id := glanceAtText(item, `"id"`)
	if !t.mayEdit || id == nil {
		return nil
	}
	t.edit.ID, t.edit.Author.Name = string(id), t.signature
	if t.signature == "" {
		t.edit.Author.Name = cmp.Or(string(glanceAtText(item, `"author"`)), document.WriterOf(t.edit.ID))
	}
	tokens := glanceAt(item, `"tokens"`)
	t.edit.Author.Agent = len(tokens) > 0 && '1' <= tokens[0] && tokens[0] <= '9'
	if _, err := docs.ShedOp.Do(&t.call.req, &t.edit); err != nil && problem.Has(err, problem.Overloaded) {
		return err
	}
	return nil
}

// glanceAt returns the rest of an object from the value of the first field that has a name, at any depth.
// The name is given with its quotes. The result is nil if there is no such field, or the name comes first as something else.
func glanceAt(object []byte, name string) []byte {
	_, rest, _ := bytes.Cut(object, []byte(name))
	value, isField := bytes.CutPrefix(skipSpace(rest), []byte(":"))
	if !isField {
		return nil
	}
	return skipSpace(value)
}

func skipSpace(json []byte) []byte {
	for len(json) > 0 && json[0] <= ' ' {
		json = json[1:]
	}
	return json
}

// glanceAtText is glanceAt for a string. It is nil for a string that has escapes.
func glanceAtText(object []byte, name string) []byte {
	rest, isText := bytes.CutPrefix(glanceAt(object, name), []byte(`"`))
	text, _, _ := bytes.Cut(rest, []byte(`"`))
	if !isText || bytes.IndexByte(text, '\\') >= 0 {
		return nil
	}
	return text
}
