package document

import "quillmesh.dev/quillmesh/internal/core/chunk"

// Lacks reports whether a chunk is not on the disk, though its document has not been erased.
func (t Tables) Lacks(id chunk.ID) (bool, error) {
	lacking, err := t.Lacking([]chunk.ID{id})
	return len(lacking) > 0, err
}

// Lacking returns the chunks that the disk Lacks, in their order. Neighbours of one document share their looks at the disk.
func (t Tables) Lacking(ids []chunk.ID) (lacking []chunk.ID, _ error) {
	for len(ids) > 0 {
		n := 1
		for n < len(ids) && ids[n].Doc == ids[0].Doc {
			n++
		}
		missing, err := t.Chunks().Missing(ids[:n])
		erased := false
		if err == nil && len(missing) > 0 {
			erased, err = t.HasTombstone(ids[0].Doc)
		}
		if err != nil {
			return nil, err
		}
		if ids = ids[n:]; !erased {
			lacking = append(lacking, missing...)
		}
	}
	return lacking, nil
}
