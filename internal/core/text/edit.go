package text

import "quillmesh.dev/quillmesh/internal/mesh"

// Patch replaces Delete code points at offset At with Insert.
type Patch struct {
	At     int    `json:"at"`
	Delete int    `json:"delete,omitzero"`
	Insert string `json:"insert,omitempty"`
}

// Author is who wrote an edit.
type Author struct {
	Name  string
	Agent bool
}

// Edit is one logged copy of a client's request. Copies logged at several
// sites share Key, Base and Patches, and act as one operation.
type Edit struct {
	Site mesh.Site
	// Base is the version that the offsets refer to. Some site really held it.
	Base mesh.Vector
	// Seen is what Site had applied when it logged this copy. Its own earlier edits are implied.
	Seen mesh.Vector
	// Key is a hash of the request. It orders concurrent inserts at one place, and identifies copies.
	Key uint64
	// ID is the client's name for the edit, by which a conflict lists it.
	ID     string
	Author Author
	// Signed means that a credential gave the author's name, so that the login in it says who they are. Otherwise all of the name does.
	Signed bool
	// Patches are sorted, do not overlap, lie within the text at Base and hold valid UTF-8.
	// The document may keep a long Insert, rather than copy it.
	Patches []Patch
	// Proposal is nil unless the patches were written on an older version than Base.
	Proposal *Proposal
	// Retypes means that its author's next edit writes new words where it deletes, so that it counts as a replacement.
	Retypes bool
	// Pins are added, and Unpins removed, together with the patches. Neither need be sorted.
	Pins   []Pin
	Unpins []Unpin
	// Values is nil for an edit that has none, as in a document without structure.
	Values *Values
	// Settles, if it is not nil, closes a conflict. A rival that Base lacks stays in conflict, with this edit too.
	Settles *Settlement
	// Before is what the edit replaced of the document's structure, for a revert to put back. Its planner encodes it, and no merge reads it.
	Before string
	// OfFormat11 marks an edit of format 11 or earlier, for the same reason as OfFormat8. It is in no conflict with its own author's.
	OfFormat11 bool
	// OfFormat8 marks an edit of format 8, when patches could not cover each other (footprint_format11.go),
	// and less was quoted. Some sites have it in an image already, so the others must find the same conflicts for it as those did.
	OfFormat8 bool
	// Converted marks an edit of version 0.1, which kept neither conflicts nor history. Some sites have it
	// only in an image, and so it is in no conflict and no history at the others either.
	Converted bool
}

// IsBeforeFormat12 reports whether an earlier release logged the edit.
func (e *Edit) IsBeforeFormat12() bool { return e.OfFormat11 || e.OfFormat8 || e.Converted }

// Change is what an edit did to the newest text.
type Change struct {
	// Patches are sorted, do not overlap, and all refer to the text before the edit.
	Patches []Patch
	// Overlap means that the edit conflicts with one that was applied before it.
	Overlap bool
	// Rejected means that the edit did not fit (see Doc.Fits). It took its dot, and changed no text.
	Rejected bool
	// PinKinds are the kinds of the pins that the edit added or removed.
	PinKinds PinKinds
	// SetsValues means that the edit had paints or writes.
	SetsValues bool
}

// Passage is a range of code points with one author.
type Passage struct {
	From, To int
	Author   Author
	// Overlap marks text that is in a conflict.
	Overlap bool
}
