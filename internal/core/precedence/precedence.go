// Package precedence lets a site show another's edit after one trip, though an ID keeps only one content.
//
// Two rival copies are logged at two sites, so only the third, their arbiter, can vote for either. Each copy has a stamp for
// its arbiter, and the lower stamp comes first. A bound is a site's promise that its later entries have at least some stamp.
// The arbiter shows an edit on its own vote once the other site's bound has passed its stamp, and a view change without the
// arbiter's word keeps the first copy. That is all that safety needs: see Shard, and check/model/precedence.
//
// The rest is for speed: see Node. A stamp is the time, by the arbiter's clock, at which the entry should arrive there.
// So an edit and the bound that passes it arrive together.
package precedence

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Stamp is a time in units of stampUnit.
type Stamp uint64

const stampUnit = 100 * time.Microsecond

func stampOf(d time.Duration) Stamp { return Stamp(max(0, d) / stampUnit) }

// Stamps has one for each site.
type Stamps [mesh.Sites]Stamp

// End is where one site's log ends.
type End struct {
	View shardlog.Ballot
	Seq  uint64
}

// Bound promises that in the view of End, every entry beyond it has at least this stamp.
type Bound struct {
	End
	Stamp Stamp
}
