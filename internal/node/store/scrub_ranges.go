package store

import (
	"cmp"
	"slices"
)

// Each range of a scrub takes its own compactions. On a busy node those also rewrite whatever has been flushed since the last range's,
// and all that it overlaps. So it is cheaper to take in what lies between two ranges than to have thousands of them.
const (
	// mostRanges is enough to keep every shard apart, so a scrub never takes in more than the shards that asked for it.
	mostRanges = 64
	// leastGap is about one of Pebble's tables, which are rewritten whole anyway.
	leastGap = 2 << 20
)

type keyRange struct{ from, to string }

// joinRanges covers some ranges with few, in order. It leaves out the largest of the gaps between them.
func joinRanges(ranges []keyRange, bytesIn func(keyRange) (uint64, error)) ([]keyRange, error) {
	if len(ranges) == 0 {
		return nil, nil
	}
	type gap struct {
		keyRange
		bytes uint64
	}
	var gaps []gap
	slices.SortFunc(ranges, func(a, b keyRange) int { return cmp.Compare(a.from, b.from) })
	all := ranges[0]
	for _, r := range ranges[1:] {
		if between := (keyRange{all.to, r.from}); between.from < between.to {
			bytes, err := bytesIn(between)
			if err != nil {
				return nil, err
			} else if bytes >= leastGap {
				gaps = append(gaps, gap{between, bytes})
			}
		}
		all.to = max(all.to, r.to)
	}
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Compare(b.bytes, a.bytes) })
	gaps = gaps[:min(len(gaps), mostRanges-1)]
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Compare(a.from, b.from) })
	var joined []keyRange
	for _, g := range gaps {
		joined, all.from = append(joined, keyRange{all.from, g.from}), g.to
	}
	return append(joined, all), nil
}

func (s *Store) bytesIn(r keyRange) (uint64, error) {
	return s.db.EstimateDiskUsage([]byte(r.from), []byte(r.to))
}
