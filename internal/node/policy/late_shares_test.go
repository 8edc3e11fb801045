package policy

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/problem"
)

// shareLease makes a share as the API does. Its key is the same each time.
func (n *network) shareLease(at, by, with string) error {
	l := n.lists[at]
	rule := access.Rule{ID: with, Doc: "acme.lease", Role: auth.Reader, Names: []string{with}}
	share := access.Change{Rule: rule, By: by, At: time.Now(), Follows: l.Access().RestrictionsOn(rule.Doc)}
	_, err := l.Offer(n.as(by), Request{Change: &share, Fence: Fence{Key: with}})
	return err
}

func (n *network) hasLease(at, name string) bool {
	return n.lists[at].Access().SharedAs(&auth.Grant{Name: name}, "acme.lease") != ""
}

// The sites part while Mallory's share is under way, or do not. Two of them shut her out of the matter, and then all heal, open it and restart.
func TestAShareIsConfirmedOrLeftOutOnceARestrictionShutsItsMakerOut(t *testing.T) {
	withoutHer := access.Matter{Restricted: true, Team: teamOf(auth.Editor, "ann")}
	before := []access.Matter{{}, {Restricted: true, Team: teamOf(auth.Editor, "ann", "mallory")}}
	for seed := range uint64(150) {
		run(t, three, func(n *network) {
			random := rand.New(rand.NewPCG(seed, 0))
			sites := random.Perm(3)
			at, away := three[sites[0]], three[sites[1]]
			n.mustSetAcme("a1", before[random.IntN(2)], Fence{})
			if err := n.shareLease("b1", "mallory", "early"); err != nil {
				n.Fatal(err)
			}

			if seed%4 > 1 { // Only one approver hears of the share.
				n.with(func() { n.apart = map[string]bool{three[random.IntN(2)]: true} })
			}
			var trying sync.WaitGroup
			var failure error
			trying.Go(func() {
				time.Sleep(100 * time.Millisecond)
				failure = n.shareLease("c1", "mallory", "eve")
			})
			time.Sleep(time.Duration(random.IntN(350)) * time.Millisecond)
			if seed%4 != 0 {
				n.with(func() { n.cut = map[string]bool{"a1": true, "b1": true, "c1": true} })
				time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
				n.with(func() { n.cut, n.apart = map[string]bool{away: true}, nil })
			}
			n.mustSetAcme(at, withoutHer, Fence{})
			shown := n.hasLease(at, "eve")
			if trying.Wait(); failure == nil && !shown {
				n.Fatalf("seed %d: a confirmed share is left out", seed)
			}
			wantShown := func(when string) {
				for _, name := range three {
					if n.hasLease(name, "eve") != shown || !n.hasLease(name, "early") {
						n.Fatalf("seed %d: %s, %s differs from what was shown at the restriction", seed, when, name)
					}
				}
			}
			n.healAndDeliver()
			wantShown("after the heal")
			n.mustSetAcme(away, withoutHer, Fence{})
			n.mustSetAcme(away, access.Matter{}, Fence{})
			wantShown("once the matter is open")
			n.stop(three...)
			n.start(three...)
			wantShown("after a restart")
			time.Sleep(2 * time.Second)
			if err := n.shareLease("c1", "mallory", "eve"); err != nil || !n.hasLease(at, "eve") {
				n.Fatalf("seed %d: she cannot share again, now that she has the right: %v", seed, err)
			}
		})
	}
}

func TestAMembersShareThatRacesWithAChangeOfARestrictedMatterNeedsAtMostARetry(t *testing.T) {
	matter := access.Matter{Restricted: true, Team: teamOf(auth.Editor, "ann")}
	for lead := time.Duration(0); lead < 500*time.Millisecond; lead += 20 * time.Millisecond {
		run(t, three, func(n *network) {
			n.mustSetAcme("a1", matter, Fence{})
			var trying sync.WaitGroup
			trying.Go(func() {
				time.Sleep(250 * time.Millisecond)
				if n.shareLease("c1", "ann", "bob") == nil {
					return
				}
				if err := n.shareLease("c1", "ann", "bob"); err != nil {
					n.Errorf("with a lead of %v, the retry gets %v", lead, err)
				}
			})
			time.Sleep(lead)
			n.mustSetAcme("a1", matter, Fence{})
			trying.Wait()
			time.Sleep(time.Second)
			for _, name := range three {
				if !n.hasLease(name, "bob") {
					n.Errorf("with a lead of %v, %s lacks the share", lead, name)
				}
			}
		})
	}
}

func TestAShareThatARestrictionHasOvertakenIsNotConfirmed(t *testing.T) {
	run(t, three, func(n *network) {
		share := access.Change{Rule: access.Rule{ID: "bob", Doc: "acme.lease", Role: auth.Reader, Names: []string{"bob"}}}
		share.Follows = n.lists["c1"].Access().RestrictionsOn(share.Doc)
		n.mustSetAcme("a1", access.Matter{Restricted: true, Team: teamOf(auth.Editor, "ann")}, Fence{})
		if _, err := n.lists["c1"].Offer(n.as("ann"), Request{Change: &share}); !problem.Has(err, problem.Behind) || n.hasLease("c1", "bob") {
			n.Errorf("it gets %v", err)
		}
	})
}

func TestAShareThatOnlyACutOffApproverHasDoesNotAppearAfterARestriction(t *testing.T) {
	run(t, three, func(n *network) {
		n.with(func() { n.cut["c1"] = true })
		approver, mallory := n.lists["c1"], access.CallerIn(n.as("mallory"))
		share := access.Change{Rule: access.Rule{ID: "eve", Doc: "acme.lease", Role: auth.Reader, Names: []string{"eve"}}}
		late, _ := encodeRecord(content{Change: &share, Maker: approver.makerOf(mallory, share.Doc)})
		approver.mu.Lock()
		approver.add(late)
		approver.mu.Unlock()
		n.mustSetAcme("a1", access.Matter{Restricted: true}, Fence{})
		n.healAndDeliver()
		n.mustSetAcme("a1", access.Matter{}, Fence{})
		for _, name := range three {
			if n.hasLease(name, "eve") {
				n.Errorf("after the heal, eve has her share at %s", name)
			}
		}
	})
}
