//go:build long

package main

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"
)

// Someone is shut out while a site is cut off. Once that has been confirmed, they must neither read what is
// written afterwards nor have an edit acknowledged, at that site or any other.
func TestShutOutUserStaysOutAtASiteThatHeals(t *testing.T) {
	for _, how := range []string{"wall", "revoke"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			r := stage(t, 1)
			near, far := r.nodes[0], r.nodes[2]
			const rounds = 5
			var leaks, writes int
			for round := range rounds {
				doc, user := fmt.Sprint("matter-", round), fmt.Sprint("mallory", round)
				r.issue(user, "editor", "*")
				base := r.create(doc, "The price is open.\n")
				r.need(t, get("read", user, doc, query("after", base)), far)

				heal := r.isolate(far.site)
				time.Sleep(2500 * time.Millisecond)
				if how == "wall" {
					r.need(t, admin("deny", "PUT", "/v1/admin/walls/"+doc, obj{"docs": []string{doc}, "names": []string{user}}), near)
				} else {
					r.need(t, admin("deny", "POST", "/v1/admin/revocations", obj{"name": user}), near)
				}
				time.Sleep(2500 * time.Millisecond) // longer than a revocation may take
				secret := r.word()
				r.need(t, r.edit("ann", doc, base, "merge", 0, 0, "", secret+" "), near)

				var mu sync.Mutex
				var leaked, wrote *rec
				var wg sync.WaitGroup
				healed := now()
				heal()
				for now() < healed+3 {
					wg.Go(func() {
						read := r.try(get("read", user, doc, ""), far)
						mu.Lock()
						defer mu.Unlock()
						if strings.Contains(read.Body.str("text"), secret) {
							leaked = read
						}
					})
					wg.Go(func() {
						edit := r.try(r.edit(user, doc, base, "merge", 0, 0, "", "x"), far)
						mu.Lock()
						defer mu.Unlock()
						if edit.ok() {
							wrote = edit
						}
					})
					time.Sleep(25 * time.Millisecond)
				}
				wg.Wait()
				if leaked != nil {
					leaks++
					t.Logf("round %d: a read sent %.2f s after the heal gave words that were written after the %s, with stale=%v", round, leaked.T0-healed, how, leaked.Body["stale"])
				}
				if wrote != nil {
					writes++
					t.Logf("round %d: an edit sent %.2f s after the heal was acknowledged", round, wrote.T0-healed)
				}
				r.healthy(20)
			}
			if leaks+writes > 0 {
				t.Errorf("of %d rounds, the user read new words in %d and changed the document in %d", rounds, leaks, writes)
			}
		})
	}
}
