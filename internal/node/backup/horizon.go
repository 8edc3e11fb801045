package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/backup/objects"
	"quillmesh.dev/quillmesh/internal/wire"
)

// horizon is the earliest time that is still kept. The latest that any node has written counts.
type horizon struct {
	At int64 `json:"at"`
	// Keep is how far it was counted back. It tells a shorter setting from a clock that has leapt.
	Keep int64 `json:"keep"`
}

// UnmarshalJSON also reads the bare time that release 0.4 wrote.
func (h *horizon) UnmarshalJSON(content []byte) error {
	type fields horizon
	if json.Unmarshal(content, &h.At) == nil {
		return nil
	}
	return json.Unmarshal(content, (*fields)(h))
}

func (c *Catalog) loadHorizon(ctx context.Context, from objects.Store, cluster uint64, names []string) error {
	found, err := againIfMissing(func() (found []horizon, err error) {
		if names == nil {
			if names, err = from.List(ctx, ""); err != nil {
				return nil, err
			}
		}
		c.horizons = versionsOf(oldHorizonName(cluster), names)
		found, err = readLatest[horizon](ctx, from, oldHorizonName(cluster), names)
		names = nil
		return found, err
	})
	latest := slices.MaxFunc(append(found, horizon{}), func(a, b horizon) int { return cmp.Compare(a.At, b.At) })
	if c.moveHorizon(latest.At); latest.Keep != 0 {
		c.countedFrom = latest.At + latest.Keep
	}
	return err
}

// nextHorizon counts back from a time that can be restored, so a failure to ship deletes nothing. The pace sees to wrong clocks.
func (c *Catalog) nextHorizon(reach int64, running, keep time.Duration, pace *pace) horizon {
	latest := map[string]int64{}
	for _, r := range c.runs {
		latest[r.Site] = max(latest[r.Site], r.believed(r.End.At))
	}
	byAll := min(reach, slices.Min(slices.Collect(maps.Values(latest))))
	known := byAll
	if c.horizon != 0 {
		known = cmp.Or(c.countedFrom, c.horizon+keep.Milliseconds())
	}
	if len(latest) < mesh.Sites {
		byAll = 0
	}
	return horizon{min(reach, pace.limit(known, byAll, running)) - keep.Milliseconds(), keep.Milliseconds()}
}

func (c *Catalog) writeHorizon(ctx context.Context, to objects.Store, format wire.Format, next horizon) error {
	oldName := oldHorizonName(c.runs[0].Cluster)
	records := []object{encodeRecord(fmt.Sprintf("%s-%013d-%d", oldName, next.At, next.Keep), next)}
	if !format.Has(wire.BackupsWrittenOnce) {
		records = append(records, encodeOldRecord(oldName, next.At))
	}
	if err := putAll(ctx, to, records); err != nil {
		return err
	}
	c.moveHorizon(next.At)
	return nil
}
