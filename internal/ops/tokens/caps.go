package tokens

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
)

// CapUse is what has been spent or is held today under some caps, as this site knows.
type CapUse struct {
	Day  time.Time
	Used map[string]int64 // By the cap's ID. For pool.EachAgent, it is the most that one agent under that has used.
}

var errUseUnknown = problem.New(problem.Recovering, "this site cannot tell what was spent on this date before the clocks went back, "+
	"so it spends nothing under a cap: ask again tomorrow")

type capsOn struct {
	dayOf
	Keys []pool.CapKey // none for all that are capped
}

// CapUse takes the IDs of caps, which need not be set.
func (o *Ops) CapUse(ctx context.Context, ids []string) (CapUse, error) {
	day, err := o.dayAt(time.Time{})
	if err != nil {
		return CapUse{}, err
	}
	var keys []pool.CapKey
	for _, id := range ids {
		if id == pool.EachAgent {
			keys = nil
			break
		}
		keys = append(keys, o.keysOf(id)...)
	}
	var all pool.CapUse
	for _, p := range node.Everywhere(ctx, o.node, methodCapUse, func(shards placement.Set) capsOn { return capsOn{dayOf{shards, day}, keys} }) {
		if p.Err != nil {
			return CapUse{}, p.Err
		}
		all.Add(p.Answer)
	}
	if all.Unknown {
		return CapUse{}, errUseUnknown
	}
	use := CapUse{day.Start(o.node.Period()), map[string]int64{}}
	for _, id := range ids {
		use.Used[id] = 0
		for _, key := range o.keysOf(id) {
			use.Used[id] = max(use.Used[id], all.Of(key))
		}
	}
	use.Used[pool.EachAgent] = 0
	for key := range all.Used {
		if c, capped := o.node.Board().Caps.On(key); capped && c.ID == pool.EachAgent {
			use.Used[c.ID] = max(use.Used[c.ID], all.Of(key))
		}
	}
	return use, nil
}

// keysOf gives a key for each spelling of a cap. Only the one in lower case is used, except just after an upgrade, when the cap binds each apart.
func (o *Ops) keysOf(id string) (keys []pool.CapKey) {
	for _, spelling := range o.node.Policy().Access().Spellings(id) {
		keys = append(keys, pool.CapKeyOf(spelling))
	}
	return keys
}

func (o *Ops) capUseHere(ctx context.Context, q capsOn) (all pool.CapUse, _ error) {
	parts, err := node.EachHere(o.node, q.Shards, func(_ mesh.Shard, h *loop.Host) (*pool.CapUse, error) {
		a, err := h.Call(ctx, &replica.CapUse{Day: q.Day, Keys: q.Keys})
		return a.CapUse, err
	})
	for i := 0; i < len(parts) && err == nil; i++ {
		all.Add(*parts[i])
	}
	return all, err
}

// heldIn says whose budget and cap a hold counts against. Without security, its holder may be a signature.
func heldIn(doc string, r pool.Request) pool.Request { return r.By(doc, text.LoginOf(r.Holder.Name)) }
