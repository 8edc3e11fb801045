package api

import (
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// maxOwnEdits bounds the work that one catch-up can ask for.
	maxOwnEdits = 64
	// patchBytes is about what a patch takes in memory, besides its text.
	patchBytes = 32
)

type catchUpRequest struct {
	Since string        `json:"since" jsonschema:"the version that the client has"`
	After string        `json:"after,omitzero" jsonschema:"a version that the answer must include, such as an acknowledgement's"`
	At    string        `json:"at,omitzero" jsonschema:"the version that the answer must lead to; by default the newest"`
	Own   []editRequest `json:"own,omitzero" jsonschema:"the client's edits that since lacks, exactly as they were sent; they are not applied"`

	OwnStructure []structureRequest `json:"own_structure,omitzero" jsonschema:"likewise, those that it sent to the structure"`
}

type catchUpAnswer struct {
	Version    string       `json:"version"`
	Others     []docs.Patch `json:"others" jsonschema:"first: every deletion from the text at since, and everyone else's inserts"`
	Own        []docs.Patch `json:"own" jsonschema:"second: all that the client's edits inserted, if version has them"`
	OwnDeleted []docs.Patch `json:"own_deleted" jsonschema:"third: those characters of own that have been deleted since"`
	Stale      bool         `json:"stale"`
}

// catchUp tells a client which characters are which, after it has missed some of the stream.
// It is a POST only because the client's edits do not fit in a URL.
func (s *server) catchUp(c *call) error {
	limit := maxOtherBody
	if c.who.permit(toEdit, c.doc) == nil {
		limit += maxEditBody
	}
	var b body
	defer s.release(&b)
	if err := s.readPatches(c, &b, limit); err != nil {
		return err
	}
	var request catchUpRequest
	if err := unmarshal(b.bytes, &request); err != nil {
		return err
	}
	if request.Since == "" || len(request.Own)+len(request.OwnStructure) > maxOwnEdits {
		return problem.New(problem.BadRequest, "a catch-up needs since, and takes at most %d edits in own", maxOwnEdits)
	}
	question := docs.CatchUp{Doc: c.doc, Since: request.Since, After: request.After, At: request.At}
	for _, own := range request.Own {
		edit, err := c.who.newEdit(c.doc, own.editTerms)
		if err != nil {
			return err
		}
		// This also puts the patches in the form in which the edit was logged.
		if err := checkPatches(own.Patches); err != nil {
			return err
		}
		if edit.Patches = own.Patches; own.mode() != review.Merge {
			edit = proposalOf(edit, own.mode()).Edit
		}
		question.Own = append(question.Own, edit)
	}
	for _, own := range request.OwnStructure {
		edit, err := c.who.checkedStructureEdit(c.doc, own)
		if err != nil {
			return err
		}
		question.Own = append(question.Own, edit.AsLogged())
	}
	answer, err := docs.CatchUpOp.Do(&c.req, question)
	if err != nil {
		return err
	}
	if err := c.chargePage(sizeOfPatches(answer.Others) + sizeOfPatches(answer.Own) + sizeOfPatches(answer.OwnDeleted)); err != nil {
		return err
	}
	c.restsOn(answer.Staleness)
	return c.reply(catchUpAnswer{answer.Version, answer.Others, answer.Own, answer.OwnDeleted, c.stale()})
}

func sizeOfPatches(patches []docs.Patch) (bytes int) {
	for _, p := range patches {
		bytes += patchBytes + len(p.Insert)
	}
	return bytes
}
