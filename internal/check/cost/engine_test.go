//go:build !race

package cost

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// The window of usable versions is full before the count begins, so the count includes tidying.
func TestAnEditCostsTheEngineWhatIsRecorded(t *testing.T) {
	const window, settleEvery = 15 * perSecond, 250
	guard(t, "engine", window, func(l *load, contract string) subject {
		doc := text.New()
		doc.Apply(&text.Edit{Patches: []text.Patch{{Insert: contract}}})
		versions := append(make([]mesh.Vector, 0, 3*window), doc.Version())
		apply := func(edits []edit) counts {
			for _, e := range edits {
				key := uint64(len(versions)) * 0x9e3779b97f4a7c15
				doc.Apply(&text.Edit{Site: e.site, ID: e.id, Author: e.author, Key: key, Base: before(versions, e.age), Seen: doc.Version(), Patches: []text.Patch{e.patch}})
				if versions = append(versions, doc.Version()); len(versions)%settleEvery == 0 {
					doc.Settle(before(versions, window))
					for doc.Tidy() {
					}
				}
			}
			return counts{}
		}
		apply(l.next(window))
		return apply
	})
}
