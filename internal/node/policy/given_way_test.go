package policy

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/problem"
)

// strictAndLax gives two values of each kind of setting. In a race the first would hold.
func strictAndLax() (pairs [][2]access.Setting) {
	price := func(rate int64) []access.Price { return []access.Price{{Counts: pool.Counts{Input: rate}}} }
	for kind, pair := range map[access.Kind][2]access.Setting{
		access.OfMatter: {{Matter: access.Matter{Restricted: true}}, {Matter: access.Matter{Team: teamOf("editor", "bob")}}},
		access.OfFiling: {{FiledIn: "mistaken"}, {FiledIn: "meant"}},
		access.OfCap:    {{Cap: 0}, {Cap: 50_000}},
		access.OfPrices: {{Prices: price(300)}, {Prices: price(3)}},
	} {
		key := access.Key{Kind: kind, Name: "agent:x"}
		pair[0].Key, pair[1].Key = key, key
		pairs = append(pairs, pair)
	}
	return pairs
}

// inForce is all that follows from the settings called agent:x.
func inForce(l *List) string {
	const name = "agent:x"
	table := l.Access()
	matter, _ := l.Matter(name)
	if matter != nil {
		matter.Version = ""
	}
	return fmt.Sprint(matter, table.RoleOn(name, "bob", nil), table.TeamsOf("bob", nil), table.MattersOf(name), table.FilingOf(name),
		table.Cap(name).Limit, table.Cap(name).Conflict, table.RatesAt(name, 1), table.Prices(name).Conflict)
}

// The network fails at each moment of a request in turn, and the client gives up. Two sites then take a later change, and the third heals last.
func TestAChangeThatWasGivenUpNeverUndoesALaterOne(t *testing.T) {
	for _, pair := range strictAndLax() {
		for _, sites := range [][2]string{{"a1", "b1"}, {"b1", "c1"}, {"c1", "a1"}} { // where the later one is sent, and which heals last
			for failAfter := 10 * time.Millisecond; failAfter < 400*time.Millisecond; failAfter += 40 * time.Millisecond {
				run(t, three, func(n *network) { giveUpAndChange(n, pair, sites[0], sites[1], failAfter) })
			}
		}
	}
}

func giveUpAndChange(n *network, pair [2]access.Setting, at, last string, failAfter time.Duration) {
	ctx := access.WithCaller(n.Context(), administrator)
	givenUp := Request{Setting: &pair[0], Fence: Fence{Key: "mistaken", IfMatch: []string{"0"}}}
	n.with(func() { n.apart = map[string]bool{"a1": true, last: true, "b1": last != "c1"} }) // Only one approver hears of it.
	time.AfterFunc(failAfter, func() { n.with(func() { n.cut["b1"], n.cut["c1"], n.cut["a1"] = true, true, true }) })
	briefly, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = n.lists["a1"].Offer(briefly, givenUp)
	time.Sleep(time.Second)

	n.with(func() { n.cut, n.apart = map[string]bool{last: true}, nil })
	time.Sleep(3 * time.Second)
	later := Fence{Key: "meant", IfMatch: []string{n.lists[at].access.Standing(pair[1].Key).Version()}}
	if _, err := n.lists[at].Offer(ctx, Request{Setting: &pair[1], Fence: later, LiftsRestriction: true}); err != nil {
		n.Fatal(err)
	}
	want := inForce(n.lists[at])
	check := func(when string) {
		time.Sleep(3 * time.Second)
		for name, l := range n.lists {
			if got := inForce(l); got != want {
				n.Fatalf("after a failure at %v, and %s, %s has %s, and not %s", failAfter, when, name, got, want)
			}
		}
	}
	n.with(func() { n.cut = map[string]bool{} })
	check("the heal")
	_, _ = n.lists[last].Offer(ctx, givenUp)
	check("a late copy")
	n.stop(three...)
	n.start(three...)
	check("a restart")
}

// giveWay stages a change of acme that is between its two records, and has given way to a rival. It returns what adds the second record.
func (n *network) giveWay(slow, rival access.Matter) (finish func()) {
	n.mustSetAcme("a1", rival, Fence{})
	finish = n.addFirstRecord(*matterOf("acme", slow))
	n.wantAcme(rival, false, three...)
	return finish
}

// addFirstRecord has c1 begin a change that knows of no other. It returns what adds the second record.
func (n *network) addFirstRecord(s access.Setting) (finish func()) {
	l := n.lists["c1"]
	add := func(r record) {
		l.mu.Lock()
		l.add(r)
		l.mu.Unlock()
		time.Sleep(2 * time.Second)
	}
	first, _ := l.newSetting(s, Fence{}, administrator, nil)
	add(first)
	return func() {
		change := *first.setting
		change.Tentative = false
		second, _ := encodeSetting(change, nil, first.maker)
		add(second)
	}
}

func TestAVersionThatLackedAChangeCannotUndoItOnceItBinds(t *testing.T) {
	run(t, three, func(n *network) {
		withEve := access.Matter{Team: teamOf("reader", "eve")}
		finish := n.giveWay(access.Matter{}, withEve)
		read, _ := n.lists["b1"].Matter("acme")
		finish()
		if _, err := n.setAcme("b1", withEve, Fence{IfMatch: []string{read.Version}}); !problem.Has(err, problem.Changed) {
			n.Errorf("putting back the team from before her removal gets %v", err)
		}
		n.wantAcme(access.Matter{}, true, three...)
	})
}

func TestARestrictionThatHasGivenWayIsNotLiftedUnasked(t *testing.T) {
	for _, strict := range []access.Matter{{Restricted: true}, {Providers: []string{"x"}}} {
		run(t, three, func(n *network) {
			finish := n.giveWay(strict, access.Matter{})
			retitle := Request{Setting: matterOf("acme", access.Matter{Title: "New"})}
			if _, err := n.lists["b1"].Offer(access.WithCaller(n.Context(), administrator), retitle); err != nil {
				n.Fatal(err)
			}
			finish()
			for name, l := range n.lists {
				if read, _ := l.Matter("acme"); !read.Conflict || read.Restricted != strict.Restricted || !slices.Equal(read.Providers, strict.Providers) {
					n.Errorf("after a title alone, %s has %+v", name, read)
				}
			}
		})
	}
}

func TestAChangeThatWasGivenUpHoldsUpNoReadAndWrite(t *testing.T) {
	run(t, three, func(n *network) {
		n.giveWay(access.Matter{Restricted: true, Providers: []string{"x"}}, access.Matter{})
		read, _ := n.lists["b1"].Matter("acme")
		n.mustSetAcme("b1", access.Matter{Title: "New"}, Fence{IfMatch: []string{read.Version}})
		n.wantAcme(access.Matter{Title: "New"}, false, three...)
	})
}

func TestAReadAndWriteBetweenAChangesTwoRecordsDoesNotUndoIt(t *testing.T) {
	run(t, three, func(n *network) {
		finish := n.giveWay(access.Matter{}, access.Matter{Team: teamOf("reader", "eve")})
		read, _ := n.lists["b1"].Matter("acme")
		n.mustSetAcme("b1", read.Matter, Fence{IfMatch: []string{read.Version}})
		finish()
		n.wantAcme(access.Matter{}, true, three...)
		read, _ = n.lists["b1"].Matter("acme")
		n.mustSetAcme("b1", access.Matter{Title: "New"}, Fence{IfMatch: []string{read.Version}})
		n.wantAcme(access.Matter{Title: "New"}, false, three...)
	})
}

// One administrator removes Eve over a slow link, while others keep changing the title of what they have just read.
func TestNoChangeOfWhatWasReadUndoesAnAnsweredRemoval(t *testing.T) {
	answered := 0
	for slow := time.Duration(0); slow <= 300*time.Millisecond; slow += 100 * time.Millisecond {
		for lead := time.Duration(0); lead < 600*time.Millisecond; lead += 30 * time.Millisecond {
			run(t, three, func(n *network) {
				n.stop("c1")
				n.far = map[string]time.Duration{"c1": slow}
				n.start("c1")
				n.mustSetAcme("a1", access.Matter{Team: teamOf("reader", "eve")}, Fence{})
				time.Sleep(2 * time.Second)
				if n.removeAmidTitles(lead) != nil {
					return
				}
				answered++
				time.Sleep(2 * time.Second)
				for name, l := range n.lists {
					if l.Access().RoleOn("acme", "eve", nil) != "" {
						n.Errorf("eve is back at %s, with a lead of %v and a link that is slower by %v", name, lead, slow)
					}
				}
			})
		}
	}
	if answered == 0 {
		t.Error("no removal was answered")
	}
}

func (n *network) removeAmidTitles(lead time.Duration) error {
	var writers sync.WaitGroup
	defer writers.Wait()
	for _, at := range []string{"a1", "b1"} {
		writers.Go(func() {
			time.Sleep(lead)
			for i := range 8 {
				read, _ := n.lists[at].Matter("acme")
				read.Title = fmt.Sprint(at, i)
				_, _ = n.setAcme(at, read.Matter, Fence{IfMatch: []string{read.Version}})
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	_, err := n.setAcme("c1", access.Matter{}, Fence{})
	return err
}
