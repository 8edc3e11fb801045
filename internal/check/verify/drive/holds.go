package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// longHoldTTL outlasts all the looks at a hold, so that its expiry cannot pass for its release.
const longHoldTTL = 12 * time.Second

// TryHolds has an agent reserve across midnight. It then follows holds that are released by an administrator,
// by the agent itself and, with security on, by the agent's revocation. It needs the nodes' clock.
func (r *Round) TryHolds(ctx context.Context, seed uint64, agent, revoked Caller) {
	var wg sync.WaitGroup
	midnight := r.Period - time.Duration(time.Now().UnixNano())%r.Period
	if midnight < 15*time.Second {
		sleep(ctx, midnight-300*time.Millisecond)
		for i := range 30 {
			wg.Go(func() { r.reserveAtMidnight(ctx, agent, i) })
		}
		sleep(ctx, time.Second)
	}
	holders := map[string]Caller{record.ByAdministrator: agent, record.ByHolder: agent}
	if revoked.Credential != "" {
		holders[record.ByRevocation] = revoked
	}
	for how, holder := range holders {
		random := rand.New(rand.NewPCG(seed, uint64(len(how))))
		wg.Go(func() { r.followHold(ctx, random, holder, how) })
	}
	wg.Wait()
}

// reserveAtMidnight sends the i'th of a burst of reservations that spans midnight, and repeats it on the new day.
func (r *Round) reserveAtMidnight(ctx context.Context, agent Caller, i int) {
	sleep(ctx, time.Duration(i)*12*time.Millisecond)
	for range 2 {
		r.hold(ctx, agent.Credential, i%len(r.Nodes), r.docs[i%len(r.docs)].name, fmt.Sprint(agent.Name, "/midnight:", i), 1, time.Second)
		sleep(ctx, 400*time.Millisecond)
	}
}

// followHold makes a hold, has it freed, and asks for it again. After each step it looks at every node's list.
func (r *Round) followHold(ctx context.Context, random *rand.Rand, holder Caller, how string) {
	doc := r.docs[random.IntN(len(r.docs))].name
	h := &record.FollowedHold{Holder: holder.Name, ID: holder.Name + "/" + how + ":1", FreedBy: how}
	tokens := 1 + random.Int64N(20)
	h.Hold = r.hold(ctx, holder.Credential, random.IntN(len(r.Nodes)), doc, h.ID, tokens, longHoldTTL)
	if !h.Hold.OK() {
		return
	}
	defer r.Write(record.Event{Followed: h})
	r.look(ctx, h, record.ListedWithin)
	path := "/v1/docs/" + doc + "/reservations/" + h.Hold.Reservation
	switch how {
	case record.ByAdministrator:
		h.Freeing = []record.Call{r.call(ctx, random.IntN(len(r.Nodes)), http.MethodDelete, path, nil, nil)}
	case record.ByHolder:
		h.Freeing = []record.Call{r.callAs(ctx, holder.Credential, random.IntN(len(r.Nodes)), http.MethodDelete, path, nil, nil)}
	case record.ByRevocation:
		revocation := r.revoke(ctx, random, holder)
		h.Freeing = revocation.Attempts
		var tries sync.WaitGroup
		tries.Go(func() { r.tryRevoked(ctx, revocation, holder) })
		defer tries.Wait()
	}
	r.look(ctx, h, record.FreedWithin)
	if how != record.ByRevocation {
		h.Again = r.hold(ctx, holder.Credential, random.IntN(len(r.Nodes)), doc, h.ID, tokens, holdTTL)
		r.look(ctx, h, record.ListedWithin)
	}
}

// look waits, and then asks every node whether it lists the hold.
func (r *Round) look(ctx context.Context, h *record.FollowedHold, after time.Duration) {
	sleep(ctx, after)
	looks := make([]record.Look, len(r.Nodes))
	var wg sync.WaitGroup
	for node := range r.Nodes {
		wg.Go(func() {
			var page struct {
				Holds []struct {
					ID, Holder string
					Tokens     int64
				}
				Stale bool
			}
			look := &looks[node]
			look.Call = r.call(ctx, node, http.MethodGet, "/v1/pool/holds?holder="+url.QueryEscape(h.Holder), nil, &page)
			look.Stale = page.Stale
			for _, listed := range page.Holds {
				if listed.ID == h.ID && listed.Holder == h.Holder {
					look.Tokens += listed.Tokens
				}
			}
		})
	}
	wg.Wait()
	h.Looks = append(h.Looks, looks...)
}

// hold makes one attempt to reserve tokens, and records it.
func (r *Round) hold(ctx context.Context, credential string, node int, doc, id string, tokens int64, ttl time.Duration) *record.Hold {
	hold := &record.Hold{ID: id, Tokens: tokens, TTL: ttl}
	var answer struct {
		Reservation, Day string
		Tokens           int64
	}
	body := map[string]any{"id": id, "tokens": tokens, "ttl_ms": ttl.Milliseconds()}
	hold.Call = r.callAs(ctx, credential, node, http.MethodPost, "/v1/docs/"+doc+"/reservations", body, &answer)
	hold.Reservation, hold.Day = answer.Reservation, answer.Day
	if hold.OK() {
		hold.Short = tokens - answer.Tokens
	}
	r.Write(record.Event{Hold: hold})
	return hold
}
