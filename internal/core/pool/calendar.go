package pool

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// keptRuns bounds a calendar. Dates before its first run have no tokens, and so can never be overspent.
const keptRuns = 1024

// A calendar is each site's quota on every date, in one shard. Ops only add to it, so they
// commute, and a date that is opened again has exactly what was left on it.
//
// All the dates that no op has opened have the same quota: the standing quota.
type calendar struct {
	runs []run // In order. Each lasts until the next, and the last has the standing quota.

	summary dateSet // What opened last returned, or empty if that is out of date.
}

// A run is some consecutive dates that have the same quotas.
type run struct {
	from    Date
	opened  bool
	quota   [mesh.Sites]int64
	advance *advance // Never changed once it is set, because runs and copies of the calendar share it.

	firstTake Day // The first day of this date on which tokens came from another shard, or 0.
}

func newCalendar(standing [mesh.Sites]int64) calendar {
	return calendar{runs: []run{{quota: standing, advance: noAdvance}}}
}

func (c calendar) clone() calendar {
	c.runs = slices.Clone(c.runs)
	return c
}

// find returns the index of the run that has a date, or -1 if the date is forgotten.
func (c *calendar) find(date Date) int {
	if i := len(c.runs) - 2; i >= 0 && c.runs[i].from == date { // Usually today.
		return i
	}
	i, found := slices.BinarySearchFunc(c.runs, date, func(r run, date Date) int { return cmp.Compare(r.from, date) })
	if found {
		return i
	}
	return i - 1
}

func (c *calendar) quota(site mesh.Site, date Date) int64 {
	i := c.find(date)
	if i < 0 {
		return 0
	}
	return c.runs[i].quota[site]
}

func (c *calendar) standing(site mesh.Site) int64 { return c.runs[len(c.runs)-1].quota[site] }

// startRunAt makes a run begin at the given date, unless that is forgotten.
func (c *calendar) startRunAt(date Date) {
	i := c.find(date)
	if i < 0 || c.runs[i].from == date {
		return
	}
	next := c.runs[i]
	next.from = date
	c.runs = slices.Insert(c.runs, i+1, next)
	c.summary = ""
	if len(c.runs) > keptRuns {
		c.runs = c.runs[1:]
	}
}

// open records that the quotas of some dates may differ from the standing ones.
func (c *calendar) open(dates dateRange) {
	c.startRunAt(dates.from)
	c.startRunAt(dates.to)
	for i := max(c.find(dates.from), 0); c.runs[i].from < dates.to; i++ {
		if !c.runs[i].opened {
			c.runs[i].opened = true
			c.summary = ""
		}
	}
}

// add changes a site's quota on one date, which must have been opened.
func (c *calendar) add(site mesh.Site, date Date, tokens int64) {
	if i := c.find(date); i >= 0 {
		c.runs[i].quota[site] += tokens
	}
}

// addStanding changes a site's quota on every date but the excepted ones.
func (c *calendar) addStanding(site mesh.Site, except dateSet, tokens int64) {
	for _, dates := range except.ranges() {
		c.open(dates)
	}
	for i := range c.runs {
		if !except.has(c.runs[i].from) {
			c.runs[i].quota[site] += tokens
		}
	}
}

// split shares each date's quota evenly over a view's members.
func (c *calendar) split(members mesh.SiteSet) {
	for i := range c.runs {
		r := &c.runs[i]
		total, rank := sum(r.quota), 0
		r.quota = [mesh.Sites]int64{}
		for site := range members.All() {
			r.quota[site] = share(total, rank, members.Len())
			rank++
		}
	}
}

// opened returns a set that has every date that is opened or forgotten, and perhaps others.
func (c *calendar) opened(today Date) dateSet {
	if c.summary != "" {
		return c.summary
	}
	var ranges []dateRange
	if first := c.runs[0].from; first > 0 {
		ranges = append(ranges, dateRange{0, first})
	}
	for i := range len(c.runs) - 1 {
		if c.runs[i].opened {
			ranges = append(ranges, dateRange{c.runs[i].from, c.runs[i+1].from})
		}
	}
	c.summary = cover(ranges, today)
	return c.summary
}

// encode writes each run as its difference from the one before.
func (c *calendar) encode(w *wire.Writer) {
	w.Count(len(c.runs))
	previous := run{advance: noAdvance}
	for _, r := range c.runs {
		w.Uint(uint64(r.from - previous.from))
		w.Bool(r.opened)
		for site, quota := range r.quota {
			w.Int(quota - previous.quota[site])
		}
		r.advance.encode(w, previous.advance)
		previous = r
	}
}

func decodeCalendar(r *wire.Reader) (c calendar) {
	last := run{advance: noAdvance}
	for i := range r.Below(keptRuns + 1) {
		length := decodeDates(r)
		last.from += length
		last.opened = r.Bool()
		for site := range last.quota {
			last.quota[site] += r.Int()
		}
		last.advance = decodeAdvance(r, last.advance)
		if last.from > endOfDates || (i > 0 && length == 0) {
			r.Fail()
		}
		c.runs = append(c.runs, last)
	}
	if len(c.runs) == 0 || last.opened {
		r.Fail()
	}
	return c
}
