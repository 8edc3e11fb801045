package entry

import (
	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// SetMerged gives an edit its Merged, which its Seen must include. It needs wire.Extensions.
func (e *Entry) SetMerged(merged mesh.Vector) {
	var unmerged mesh.Vector
	for site, seen := range e.Edit.Seen {
		unmerged[site] = seen - merged[site]
	}
	e.Edit.Merged = merged
	e.Extension += wire.Extension(pb.Encode(&pb.EntryExtension{Unmerged: pb.Numbers(unmerged)}))
}

func (e *Entry) readExtension(r *wire.Reader) {
	var later pb.EntryExtension
	if proto.Unmarshal([]byte(e.Extension), &later) != nil {
		r.Fail()
	}
	if len(later.Unmerged) == 0 {
		return
	}
	for site, unmerged := range pb.Vector(later.Unmerged) {
		if unmerged > e.Edit.Seen[site] {
			r.Fail()
		}
		e.Edit.Merged[site] = e.Edit.Seen[site] - unmerged
	}
}
