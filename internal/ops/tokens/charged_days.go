package tokens

import (
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// chargedDates is what some shards say of their ledgers.
type chargedDates struct {
	Dates    []pool.Date
	KeptFrom pool.Date
}

// ChargedDays lists the starts of the days whose ledgers are kept and have rows, earliest first.
// A neighbour of release 0.3 cannot say, so those that only its shards have are left out.
func (o *Ops) ChargedDays(ctx context.Context, _ struct{}) (days []time.Time, _ error) {
	all, err := o.chargedDates(ctx)
	for _, date := range all.Dates {
		if date >= all.KeptFrom {
			days = append(days, pool.Day(0).On(date).Start(o.node.Period()))
		}
	}
	return days, err
}

func (o *Ops) chargedDates(ctx context.Context) (all chargedDates, _ error) {
	for _, p := range node.Everywhere(ctx, o.node, methodChargedDates, func(shards placement.Set) dayOf { return dayOf{Shards: shards} }) {
		if p.Err != nil && !node.IsUnknownCall(p.Err) {
			return chargedDates{}, p.Err
		}
		all.add(p.Answer)
	}
	return all, nil
}

func (o *Ops) chargedDatesHere(ctx context.Context, q dayOf) (all chargedDates, _ error) {
	ledgers, err := o.ledgersOf(ctx, q)
	for i := 0; i < len(ledgers) && err == nil; i++ {
		var one chargedDates
		one.Dates, one.KeptFrom, err = ledgers[i].Dates()
		err = ledgers[i].checkWhole(err)
		all.add(one)
	}
	return all, err
}

func (c *chargedDates) add(more chargedDates) {
	c.Dates, c.KeptFrom = append(c.Dates, more.Dates...), max(c.KeptFrom, more.KeptFrom)
	slices.Sort(c.Dates)
	c.Dates = slices.Compact(c.Dates)
}
