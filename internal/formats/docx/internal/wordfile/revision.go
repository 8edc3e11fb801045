package wordfile

import (
	"cmp"
	"time"

	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A Revision is who made a tracked change, and when.
type Revision struct {
	Author  string
	UnixMS  int64  // 0 if the file does not say
	Tie     string // see reading/ties.go
	IsLater bool   // it was made in a turn, so the imported file does not have it

	// movedBy is for an insertion among words that another has moved. It is in that place only if both are accepted.
	movedBy *Revision
}

// Within gives an insertion that lies in another, if there is one.
func (r *Revision) Within(move *Revision) *Revision {
	if r == nil || move == nil {
		return cmp.Or(r, move)
	}
	moved := *r
	if moved.movedBy = move; move.Author == r.Author { // Their cell in our row lies between the two, and must not hide ours.
		moved.movedBy = cmp.Or(r.movedBy, move.movedBy, move)
	}
	return &moved
}

// Tracking says whether something is a pending insertion or deletion. It is both if one author has deleted what another inserted.
type Tracking struct{ Inserted, Deleted *Revision }

func (t Tracking) Within(outer Tracking) Tracking {
	return Tracking{t.Inserted.Within(outer.Inserted), cmp.Or(t.Deleted, outer.Deleted)}
}

func (t Tracking) MovedBy() *Revision {
	if t.Inserted == nil {
		return nil
	}
	return t.Inserted.movedBy
}

func (t Tracking) IsLater() bool {
	return t.Inserted != nil && t.Inserted.IsLater || t.Deleted != nil && t.Deleted.IsLater
}

func SameRevision(a, b *Revision) bool {
	return a == b || a != nil && b != nil && a.Author == b.Author && a.UnixMS == b.UnixMS
}

func (t Tracking) Same(u Tracking) bool {
	return SameRevision(t.Inserted, u.Inserted) && SameRevision(t.Deleted, u.Deleted)
}

func ReadRevision(n *ooxml.Node) *Revision {
	by := story.RevisionOf(n)
	return &Revision{Author: by.Author, UnixMS: by.UnixMS}
}

// FreshID stands in the XML for the ID of a tracked change, which must differ each time that the XML is written.
// SameID repeats the last.
const FreshID, Again, SameID = "\x00", "=", FreshID + Again

func (r Revision) Attributes() string {
	attrs := ` w:author="` + ooxml.Escape(cmp.Or(r.Author, "Unknown")) + `"`
	if r.UnixMS != 0 {
		attrs += ` w:date="` + time.UnixMilli(r.UnixMS).UTC().Format(time.RFC3339) + `"`
	}
	return attrs
}

// FirstRevision is far above the IDs that Word gives out, which the copied paragraphs keep.
const FirstRevision, MostRevisions = 900_000_000, 1_000_000

func (r *Revision) WithAnyID() string { return ` w:id="0"` + r.Attributes() }

// WithID gives all the attributes of a tracked change.
func (r *Revision) WithID() string {
	return ` w:id="` + FreshID + `"` + r.Attributes()
}
