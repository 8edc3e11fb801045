//go:build long

package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/store"
	"quillmesh.dev/quillmesh/internal/wire"
)

func TestTheLastReleaseIsUpgradedOneNodeAtATimeUnderLoad(t *testing.T) {
	t.Parallel()
	if breach := upgradeTo(t, labtest.Binary(t)); breach != nil {
		t.Error(breach)
	}
}

func TestABuildThatWritesTheNewFormatTooEarlyFailsTheUpgrade(t *testing.T) {
	t.Parallel()
	breach := upgradeTo(t, labtest.Extending(t), labtest.TooEarly)
	if t.Log(breach); breach == nil || !strings.HasPrefix(breach.Error(), "after starting varnholm/v1 ") {
		t.Error("its entries, which the last release cannot read, should have held up the first node that ran it")
	}
}

// upgradeTo follows "Upgrade" in docs/operations.md, and returns the first breach of a promise.
// Two sites are node groups, and one is a single node. The release ignores the environment that is added.
func upgradeTo(t *testing.T, program string, env ...string) error {
	released := labtest.Released(t)
	r := newRig(t, lab.Config{Binary: released, Sizes: [3]int{2, 2, 1}, Env: env})
	for _, n := range r.Nodes {
		r.released[n].Store(true)
	}
	f := startWork(r)
	grouped, single := f.Nodes[0], f.Site(lab.Northmoor)[0]
	f.progress(f.Nodes)
	f.expectBuilds(labtest.ReleasedName, f.Nodes)

	for _, n := range f.Nodes {
		f.expectFormat(labtest.ReleasedFormat)
		f.restart(n, program, nil)
	}
	f.expectBuilds(labtest.ReleasedName, nil)

	// The way back is open until the format is on, and a node that has taken it keeps the format off.
	f.restart(grouped, released, nil)
	f.expectBuilds(labtest.ReleasedName, lab.Group{grouped})
	said, err := f.finishUpgrade(program, single)
	f.expect(err != nil && strings.Contains(said, grouped.String()),
		"beside the old build, finish-upgrade said %q", said)
	f.restart(grouped, program, nil)
	f.expectFormat(labtest.ReleasedFormat)

	said, err = f.finishUpgrade(program, single)
	f.expect(err == nil, "finish-upgrade said %q", said)
	f.expectFormat(wire.NewestFormat)
	f.progress(f.Nodes)

	f.restart(grouped, program, nil)
	f.restart(single, program, single.Wipe)
	f.expectFormat(wire.NewestFormat)
	f.audit()
	f.expectNothingMisread()
	return f.breach()
}

// restart stops a node cleanly, and has the others work without it. It returns once its site is whole again.
func (f *firm) restart(n *lab.Node, program string, meanwhile func() error) {
	if f.breach() != nil {
		return
	}
	f.did("stopping ", n)
	f.restarts[n].Add(1)
	err := n.Stop()
	if err == nil && meanwhile != nil {
		err = meanwhile()
	}
	f.expect(err == nil, "stopping %s: %v", n, err)
	f.progress(f.others(n))

	f.did("starting ", n, " as ", filepath.Base(program))
	n.Binary = program
	f.released[n].Store(program == labtest.Released(f.T))
	err = n.Start()
	f.expect(err == nil, "starting %s: %v", n, err)
	f.await(func() error { return complain(!n.Ready(f.intact), "%s is not ready", n) })
	f.restarts[n].Add(1)
	f.await(func() error {
		s, hosted := f.statusAt(n), 0
		for _, shard := range s.Shards {
			if shard.Node == n.Name {
				hosted++
			}
		}
		return complain(hosted != len(s.Shards)/len(f.Site(n.Site)) || !s.Backfilled,
			"%s has %d shards, is backfilled: %v, and waits for %q", n, hosted, s.Backfilled, s.Waiting)
	})
	f.progress(f.Nodes)
}

func (f *firm) did(step ...any) {
	if f.breach() == nil {
		f.Log(fmt.Sprint(step...))
		f.step.Store("after " + fmt.Sprint(step...))
	}
}

func (f *firm) statusAt(n *lab.Node) (s node.Status) {
	c := caller{f.rig, n, f.Admin}
	c.into(&s, c.get("/v1/status"))
	return s
}

func (f *firm) finishUpgrade(program string, at *lab.Node) (said string, _ error) {
	f.did("finishing the upgrade at ", at)
	ca := filepath.Join(f.TempDir(), "ca.pem")
	if err := os.WriteFile(ca, f.CA, 0o600); err != nil {
		return err.Error(), err
	}
	command := exec.CommandContext(f.intact, program,
		"finish-upgrade", fmt.Sprint(wire.NewestFormat), "--url", at.URL, "--ca", ca)
	command.Env = append(os.Environ(), "QUILLMESH_CREDENTIAL="+f.Admin)
	output, err := command.CombinedOutput()
	return string(output), err
}

// expectBuilds wants just these nodes to say that they run a release.
func (f *firm) expectBuilds(release string, nodes lab.Group) {
	for _, n := range f.Nodes {
		runsIt := slices.ContainsFunc(f.statusAt(n).Nodes, func(s node.NodeStatus) bool {
			return s.Node == n.Name && s.Build == release
		})
		f.expect(runsIt == slices.Contains(nodes, n), "%s runs %s: %v", n, release, runsIt)
	}
}

// expectFormat asks both the nodes and their disks.
func (f *firm) expectFormat(format int) {
	for _, n := range f.Nodes {
		on := f.statusAt(n).Format.On
		_, err := os.Stat(filepath.Join(n.Data, "store", fmt.Sprint("format-", format)))
		f.expect(on == format && err == nil, "%s should have format %d, and has %d: %v", n, format, on, err)
	}
}

func (f *firm) expectNothingMisread() {
	for _, n := range f.Nodes {
		err := labtest.CheckNothingMisread(n)
		f.expect(err == nil, "%v", err)
		f.expect(!store.WasSetAside(n.Data), "%s set its store aside", n)
	}
}
