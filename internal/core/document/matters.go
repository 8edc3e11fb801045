package document

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/kv"
)

// MatterInName is the matter of a document that has not been refiled, or "".
func MatterInName(name string) string {
	if matter, _, hasDot := strings.Cut(name, "."); hasDot {
		return matter
	}
	return ""
}

// EachMatterInName visits every name that the shard has had, some twice. It reads them all from the disk, and is false while some are lacking.
func (s *Set) EachMatterInName(visit func(name, matter string)) bool {
	if s.Listing() {
		return false
	}
	for _, table := range []kv.Table{s.tables.Records, s.tables.Tombstones} {
		err := s.tables.Disk.Keys(table, table.End(), func(key []byte) bool {
			name := table.NameOf(key)
			visit(name, MatterInName(name))
			return true
		})
		if err != nil {
			s.fail(err)
			return false
		}
	}
	for _, d := range s.open {
		visit(d.name, MatterInName(d.name))
	}
	for name := range s.erasures.pending {
		visit(name, MatterInName(name))
	}
	return true
}
