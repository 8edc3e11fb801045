package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

func matterOf(id string, m access.Matter) *access.Setting {
	return &access.Setting{Key: access.Key{Kind: access.OfMatter, Name: id}, Matter: m}
}

func teamOf(role auth.Role, names ...string) (team []access.TeamMember) {
	for _, name := range names {
		team = append(team, access.TeamMember{Name: name, Role: role})
	}
	return team
}

var administrator = &access.Caller{ID: "1", Name: "root", Issued: time.Unix(1, 0), Docs: []string{"*"}}

func (n *network) setAcme(at string, m access.Matter, fence Fence) (Outcome, error) {
	return n.lists[at].Offer(access.WithCaller(n.Context(), administrator), Request{Setting: matterOf("acme", m), Fence: fence, LiftsRestriction: true})
}

func (n *network) mustSetAcme(at string, m access.Matter, fence Fence) Outcome {
	n.Helper()
	outcome, err := n.setAcme(at, m, fence)
	if err != nil || !outcome.Confirmed {
		n.Fatalf("%+v, %v", outcome, err)
	}
	return outcome
}

func (n *network) wantAcme(want access.Matter, conflict bool, names ...string) {
	n.Helper()
	for _, name := range names {
		if got, err := n.lists[name].Matter("acme"); got == nil || !got.Equal(want) || got.Conflict != conflict {
			n.Fatalf("%s has %+v, %v, and should have %+v", name, got, err, want)
		}
	}
}

func TestRacingSettingsLeaveTheStrictestUntilTheNext(t *testing.T) {
	run(t, six, func(n *network) {
		var racers sync.WaitGroup
		racers.Go(func() {
			n.mustSetAcme("a1", access.Matter{Team: teamOf(auth.Editor, "ann", "bob"), Providers: []string{"x", "y"}}, Fence{})
		})
		racers.Go(func() {
			n.mustSetAcme("c2", access.Matter{Team: teamOf(auth.Reader, "ann", "eve"), Restricted: true, Providers: []string{"y"}}, Fence{})
		})
		racers.Wait()
		n.stop(six...)
		n.start(six...)
		n.wantAcme(access.Matter{Team: teamOf(auth.Reader, "ann"), Restricted: true, Providers: []string{"y"}}, true, six...)
		n.wantComplete(true, six...)
		raced, _ := n.lists["b1"].Matter("acme")
		n.mustSetAcme("b1", access.Matter{Title: "Open"}, Fence{IfMatch: []string{raced.Version}})
		n.wantAcme(access.Matter{Title: "Open"}, false, six...)
	})
}

// Release 0.4 took a team with one login in two spellings.
func TestAStoredTeamHasALoginOnceWithItsHigherRole(t *testing.T) {
	editor, reader := teamOf(auth.Editor, "ann"), teamOf(auth.Reader, "Ann")
	for _, team := range [][]access.TeamMember{slices.Concat(editor, reader), slices.Concat(reader, editor)} {
		run(t, three, func(n *network) {
			n.mustSetAcme("a1", access.Matter{Team: team}, Fence{})
			n.wantAcme(access.Matter{Team: editor}, false, three...)
			if role := n.lists["b1"].Access().RoleOn("acme", "ann", nil); role != auth.Editor {
				n.Errorf("on the team %v, ann's role is %q", team, role)
			}
		})
	}
}

func TestALateCopyOfASettingUndoesNothing(t *testing.T) {
	run(t, three, func(n *network) {
		first, second := access.Matter{Restricted: true}, access.Matter{Title: "Open"}
		made := n.mustSetAcme("a1", first, Fence{Key: "k1", IfMatch: []string{"0"}})
		n.mustSetAcme("b1", second, Fence{Key: "k2", IfMatch: []string{made.Version}})
		if again := n.mustSetAcme("c1", first, Fence{Key: "k1", IfMatch: []string{"0"}}); again.Version != made.Version {
			n.Errorf("the retry is told of %s, and the first copy of %s", again.Version, made.Version)
		}
		if _, err := n.setAcme("c1", first, Fence{Key: "k3", IfMatch: []string{made.Version}}); !problem.Has(err, problem.Changed) {
			n.Errorf("a change of an old version gets %v", err)
		}
		n.wantAcme(second, false, three...)
	})
}

// Whatever the gap between two changes of one version, one that is refused never binds, and one that succeeds does.
func TestARefusedSettingNeverBinds(t *testing.T) {
	refusals := 0
	for gap := time.Duration(0); gap <= 200*time.Millisecond; gap += 10 * time.Millisecond {
		run(t, three, func(n *network) {
			var racers sync.WaitGroup
			var errs [2]error
			for i, at := range []string{"a1", "b1"} {
				racers.Go(func() {
					time.Sleep(time.Duration(i) * gap)
					_, errs[i] = n.setAcme(at, access.Matter{Title: at}, Fence{IfMatch: []string{"0"}})
				})
			}
			racers.Wait()
			time.Sleep(2 * time.Second)
			records, _ := n.lists["c1"].recordsOf(n.lists["c1"].access.Standing(matterOf("acme", access.Matter{}).Key))
			binds := map[string]bool{}
			for _, r := range records {
				binds[r.setting.Matter.Title] = true
			}
			for i, at := range []string{"a1", "b1"} {
				refused := problem.Has(errs[i], problem.Changed)
				if binds[at] == refused || errs[i] != nil && !refused {
					n.Errorf("after %v, the change at %s got %v, and binds: %t", gap, at, errs[i], binds[at])
				} else if refused {
					refusals++
				}
			}
		})
	}
	if refusals == 0 {
		t.Error("no change was refused")
	}
}

// An approver adds a change and is cut off. Its maker is then revoked.
func TestASettingThatOutlivesItsMakerChangesNothing(t *testing.T) {
	run(t, three, func(n *network) {
		closed := access.Matter{Restricted: true, Team: teamOf(auth.Editor, "ann")}
		n.mustSetAcme("a1", closed, Fence{})
		n.with(func() { n.cut["c1"] = true })
		approver := n.lists["c1"]
		late, _ := approver.newSetting(*matterOf("acme", access.Matter{Team: teamOf(auth.Editor, "eve")}), Fence{}, administrator,
			approver.access.Standing(matterOf("acme", closed).Key))
		approver.mu.Lock()
		approver.add(late)
		approver.mu.Unlock()
		outcome, err := n.lists["a1"].Offer(n.Context(), Request{Revocation: auth.Revocation{Name: "root", At: time.Now()}})
		if err != nil || n.lists["a1"].CutOff(n.Context(), outcome) != nil {
			n.Fatal(err)
		}
		n.with(func() { n.cut["c1"] = false })
		time.Sleep(2 * time.Second)
		eve := &auth.Grant{Name: "eve", Role: auth.Editor, Docs: []string{"*"}}
		for range 2 {
			n.wantAcme(closed, false, three...)
			for name, l := range n.lists {
				if l.Access().Decide(eve, access.Need{Roles: auth.Roles}, "acme.lease") == access.Allowed {
					n.Errorf("%s lets eve in", name)
				}
			}
			n.stop(three...)
			n.start(three...)
		}
	})
}

// The disk is from before a restore, or from a restore that was given up. It opened a matter that the cluster has restricted.
func TestADiskOfAnotherLineageOpensNoMatter(t *testing.T) {
	for _, isDrill := range []bool{false, true} {
		run(t, three, func(n *network) {
			closed := access.Matter{Restricted: true, Team: teamOf(auth.Editor, "ann")}
			n.mustSetAcme("a1", closed, Fence{})
			backup := n.disks["a1"].backup()
			if isDrill {
				n.restoreAll(three, backup, true)
			}
			n.mustSetAcme("a1", access.Matter{Team: teamOf(auth.Editor, "eve")}, Fence{})
			other := n.disks["c1"]
			n.restoreAll(three, backup, true)
			n.stop("c1")
			n.with(func() { n.disks["c1"] = other })
			for range 2 {
				n.start("c1")
				n.wantComplete(true, three...)
				n.wantAcme(closed, false, three...)
				n.stop("c1")
			}
			n.start("c1")
			n.wantComplete(true, three...)
			n.mustSetAcme("c1", access.Matter{Title: "Open"}, Fence{})
			n.wantAcme(access.Matter{Title: "Open"}, false, three...)
		})
	}
}

// fill saves matters with teams of eight, from 30,000 people.
func fill(d *disk, from, to int) {
	scratch := newList(Config{Format: new(wire.Switch)})
	for i := from; i < to; i++ {
		random := rand.New(rand.NewPCG(uint64(i), 0))
		m := access.Matter{Title: fmt.Sprint("The sale of plot ", i), Client: fmt.Sprint("client-", i/10), Restricted: i%10 == 0}
		for range 8 {
			m.Team = append(m.Team, access.TeamMember{Name: fmt.Sprint("person", random.IntN(30_000)), Role: auth.Editor})
		}
		r, _ := scratch.newSetting(*matterOf(fmt.Sprint("matter-", i), m), Fence{Key: "k"}, administrator, nil)
		d.values[string(r.key())] = r.encoded
	}
}

func TestNodesFetchOnlyTheSettingsThatTheyLack(t *testing.T) {
	const matters = fewSettings + 2000
	run(t, three, func(n *network) {
		n.stop(three...)
		fill(n.disks["a1"], 0, matters)
		fill(n.disks["b1"], 10, matters+10)
		n.start(three...)
		time.Sleep(2 * time.Second)
		wantAll := func() {
			n.wantComplete(true, three...)
			for name, l := range n.lists {
				if ids := l.Access().Matters(nil, "", 2*matters, func(_, _ string) bool { return true }); len(ids) != matters+10 {
					n.Fatalf("%s has %d matters", name, len(ids))
				}
			}
		}
		wantAll()

		n.stop(three...)
		lost := &disk{values: map[string][]byte{}}
		fill(lost, 0, 3)
		for key := range lost.values {
			delete(n.disks["c1"].values, key)
		}
		n.sentBytes.Store(0)
		n.start(three...)
		if wantAll(); n.sentBytes.Load() > 500_000 {
			n.Errorf("mending three settings took %d bytes", n.sentBytes.Load())
		}
	})
}
