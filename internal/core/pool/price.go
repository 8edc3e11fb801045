package pool

import "math/big"

// MaxRate is a million of the firm's currency, for a million tokens.
const MaxRate = 1_000_000_000_000

// Rates are millionths of the firm's currency for a million tokens of each kind.
type Rates struct {
	Counts
	Known bool // There was a price, though it may have been nothing.
}

// Higher takes the higher rate for each kind.
func (r Rates) Higher(o Rates) Rates {
	return Rates{Counts{max(r.Input, o.Input), max(r.CacheRead, o.CacheRead), max(r.CacheWrite, o.CacheWrite), max(r.Output, o.Output)}, r.Known || o.Known}
}

// Money is what some charges cost.
type Money struct {
	Cost   int64 // In millionths, each charge's rounded down.
	Priced int64 // The tokens that it is for.
}

// AddCosts stops at the highest number, so that a bill at an absurd price never turns negative.
func AddCosts(a, b int64) int64 { return addCapped(a, b) }

// Plus adds each to its like.
func (m Money) Plus(n Money) Money { return Money{AddCosts(m.Cost, n.Cost), m.Priced + n.Priced} }

// Money is zero for a charge that has no price, or no usage.
func (d Details) Money() Money {
	if !d.Rates.Known {
		return Money{}
	}
	var total, part big.Int
	c, r := d.Counts, d.Rates
	for _, pair := range [...][2]int64{{c.Input, r.Input}, {c.CacheRead, r.CacheRead}, {c.CacheWrite, r.CacheWrite}, {c.Output, r.Output}} {
		total.Add(&total, part.Mul(big.NewInt(pair[0]), big.NewInt(pair[1])))
	}
	if total.Quo(&total, big.NewInt(1_000_000)); total.Cmp(big.NewInt(MaxLimit)) > 0 {
		return Money{MaxLimit, c.Total()}
	}
	return Money{total.Int64(), c.Total()}
}
