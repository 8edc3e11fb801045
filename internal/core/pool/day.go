package pool

import "time"

// Date counts pool periods since the Unix epoch. The limit, the totals and the ledger belong to a date.
type Date int64

// Day is one opening of a date. A date is opened again if the clocks go back, so a Day also counts how many
// times they have gone back: its rewinds. Days are ordered by rewinds first, so the open day only ever grows.
// Holds, and the counters of gives and takes, belong to a day. The zero Day means that no day is known yet.
type Day int64

const (
	// dateBits is enough for every time.Time that has a UnixNano, with periods of a millisecond.
	dateBits = 44
	// endOfDates is later than every date.
	endOfDates Date = 1 << dateBits
	maxRewinds      = 1<<(63-dateBits) - 1
)

// DateAt is the date that a wall clock's reading falls in.
func DateAt(wall time.Time, period time.Duration) Date {
	return Date(max(wall.UnixNano(), 0) / int64(period))
}

// DayAt is the day that a wall clock's reading falls in, if the clocks have never gone back.
func DayAt(wall time.Time, period time.Duration) Day { return Day(DateAt(wall, period)) }

func dayOf(rewinds int64, date Date) Day { return Day(rewinds<<dateBits | int64(date)) }

// Date is the date that the day opens.
func (d Day) Date() Date { return Date(d) & (endOfDates - 1) }

// Rewinds is how many times the open day had gone back to an earlier date before this one.
func (d Day) Rewinds() int64 { return int64(d) >> dateBits }

// On is the day that opens the given date after as many rewinds as d.
func (d Day) On(date Date) Day { return dayOf(d.Rewinds(), date) }

// Start is when the day's date begins, in UTC.
func (d Day) Start(period time.Duration) time.Time {
	return time.Unix(0, int64(d.Date())*int64(period)).UTC()
}
