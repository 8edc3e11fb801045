package pool

import (
	"cmp"
	"encoding/binary"
	"slices"

	"quillmesh.dev/quillmesh/internal/wire"
)

// A dateRange is the dates from one up to, and not including, another.
type dateRange struct{ from, to Date }

func only(date Date) dateRange { return dateRange{date, date + 1} }

// A dateSet is a few ranges of dates, in order and with gaps between them.
// They are packed into a string so that ops and reports still compare with ==.
type dateSet string

const (
	maxRanges  = 8
	rangeBytes = 16
)

// cover returns a set that has every date of the given ranges, and reorders them. If they are too
// many it fills in gaps, starting with those that are shortest for their distance from today.
func cover(ranges []dateRange, today Date) dateSet {
	slices.SortFunc(ranges, func(a, b dateRange) int { return cmp.Compare(a.from, b.from) })
	if len(ranges) == 0 {
		return ""
	}
	var gaps []dateRange
	end := ranges[0].to
	for _, r := range ranges {
		if r.from > end {
			gaps = append(gaps, dateRange{end, r.from})
		}
		end = max(end, r.to)
	}
	if len(gaps) >= maxRanges {
		worth := func(gap dateRange) float64 {
			distance := max(gap.from-today, today-gap.to, 0)
			return float64(gap.to-gap.from) / float64(1+distance)
		}
		slices.SortStableFunc(gaps, func(a, b dateRange) int { return cmp.Compare(worth(b), worth(a)) })
		gaps = gaps[:maxRanges-1]
		slices.SortFunc(gaps, func(a, b dateRange) int { return cmp.Compare(a.from, b.from) })
	}
	var set dateSet
	start := ranges[0].from
	for _, gap := range gaps {
		set += pack(dateRange{start, gap.from})
		start = gap.to
	}
	return set + pack(dateRange{start, end})
}

func pack(r dateRange) dateSet {
	return dateSet(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(r.from)), uint64(r.to)))
}

func (s dateSet) len() int { return len(s) / rangeBytes }

func (s dateSet) at(i int) dateRange {
	packed := []byte(s[i*rangeBytes:][:rangeBytes])
	return dateRange{Date(binary.BigEndian.Uint64(packed)), Date(binary.BigEndian.Uint64(packed[8:]))}
}

func (s dateSet) ranges() (ranges []dateRange) {
	for i := range s.len() {
		ranges = append(ranges, s.at(i))
	}
	return ranges
}

func (s dateSet) has(date Date) bool {
	for i := s.len() - 1; i >= 0; i-- {
		if r := s.at(i); date >= r.from {
			return date < r.to
		}
	}
	return false
}

func (s dateSet) encode(w *wire.Writer) {
	w.Count(s.len())
	var previous Date
	for _, r := range s.ranges() {
		w.Uint(uint64(r.from - previous))
		w.Uint(uint64(r.to - r.from))
		previous = r.to
	}
}

func decodeDateSet(r *wire.Reader) (s dateSet) {
	var previous Date
	for i := range r.Below(maxRanges + 1) {
		from := previous + decodeDates(r)
		to := from + decodeDates(r)
		if to == from || to > endOfDates || (i > 0 && from == previous) {
			r.Fail()
		}
		s += pack(dateRange{from, to})
		previous = to
	}
	return s
}

// decodeDates reads a number of dates.
func decodeDates(r *wire.Reader) Date { return Date(r.Below(uint64(endOfDates) + 1)) }
