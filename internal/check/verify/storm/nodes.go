package storm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// onNodes begins the plan of a fault that takes the nodes down and ends by starting them.
func (m *Maker) onNodes(what string, nodes lab.Group) *fault {
	f := &fault{lasts: m.span(), undo: nodes.Start, restarts: nodes}
	for _, n := range nodes {
		f.Silent = append(f.Silent, n.Name)
		if !slices.Contains(f.Sites, n.Site) {
			f.Sites = append(f.Sites, n.Site)
		}
	}
	f.What, f.claims = what+" "+strings.Join(f.Silent, ", "), slices.Clone(f.Silent)
	if m.grouped() {
		f.claims = append(f.claims, mayMove)
	}
	return f
}

func (m *Maker) kill(nodes lab.Group) *fault {
	f := m.onNodes("kill", nodes)
	f.do = func(ctx context.Context, f *fault) error { nodes.Kill(); return f.wait(ctx) }
	return f
}

func (m *Maker) stop(nodes lab.Group) *fault {
	f := m.onNodes("stop", nodes)
	f.do = func(ctx context.Context, f *fault) error {
		err := nodes.Stop()
		f.Exited = m.Now()
		return errors.Join(err, f.wait(ctx))
	}
	return f
}

// drain moves a node's shards away as planned, and ends with a restart, which brings them back.
func (m *Maker) drain(nodes lab.Group) *fault {
	f := m.onNodes("drain", nodes)
	f.claims, f.lasts, f.undo = append(f.claims, aDrain), f.lasts+4*time.Second, nodes.Restart
	f.do = func(ctx context.Context, f *fault) error {
		if !m.Drain(ctx, nodes[0]) {
			f.What += " (not accepted)"
		}
		return f.wait(ctx)
	}
	return f
}

func (m *Maker) pause(nodes lab.Group) *fault {
	f := m.onNodes("pause", nodes)
	f.do = func(ctx context.Context, f *fault) error { nodes.Pause(); return f.wait(ctx) }
	f.undo, f.restarts = func() error { nodes.Resume(); return nil }, nil
	return f
}

func (m *Maker) emptyDisk(nodes lab.Group) *fault {
	f := m.onNodes("empty the disk of", nodes)
	f.claims = append(f.claims, badDisk)
	f.do = func(ctx context.Context, f *fault) error { return errors.Join(nodes.Wipe(), f.wait(ctx)) }
	return f
}

// oldDisk copies the disks, lets the nodes run on, and then restarts them on the copies; or on the copies from the last time.
func (m *Maker) oldDisk(nodes lab.Group) *fault {
	f, older := m.onNodes("roll back the disk of", nodes), m.random.IntN(3) == 0
	f.claims = append(f.claims, badDisk)
	f.do = func(ctx context.Context, f *fault) (err error) {
		for _, n := range nodes {
			if !older || !m.saved[n] {
				err, m.saved[n] = errors.Join(err, n.SaveDisk("old")), true
			}
		}
		return errors.Join(err, f.wait(ctx), nodes.RestoreDisk("old"))
	}
	return f
}

// corrupt flips a byte on a disk, and the node must come back by itself. Damage can lie
// unnoticed, and would then be a second bad disk later, so the fault ends by replacing the disk.
func (m *Maker) corrupt() *fault {
	nodes, seed := m.node(), m.random.Uint64()
	f, n := m.onNodes("corrupt a file of", nodes), nodes[0]
	f.claims = append(f.claims, badDisk)
	f.do = func(ctx context.Context, f *fault) error {
		n.Kill()
		path, err := n.Corrupt("*", seed)
		if err != nil {
			return err
		}
		f.What += ": " + strings.TrimPrefix(path, n.Data+"/")
		return errors.Join(m.supervise(ctx, n), f.wait(ctx), n.Wipe())
	}
	return f
}

// rot flips a byte in the large values of each running node at two sites, which must mend them when they come upon them.
// It is always the same two, since damage can lie unnoticed, and some site must have each value.
func (m *Maker) rot() *fault {
	nodes, seed := m.Cluster.Except(m.Cluster.Site(lab.Northmoor)), m.random.Uint64()
	f := m.onNodes("rot a large value of", nodes)
	f.do = func(context.Context, *fault) error {
		for _, n := range nodes {
			n.Corrupt(lab.LargeValues, seed) // A node may have none, or may just have removed this one.
		}
		return nil
	}
	f.undo, f.restarts, f.Silent, f.claims = func() error { return nil }, nil, nil, []string{badDisk}
	return f
}

// supervise starts a node until it is ready, as a service manager would: one that finds damage may exit.
func (m *Maker) supervise(ctx context.Context, n *lab.Node) (err error) {
	patient, cancel := context.WithTimeout(ctx, m.Patience)
	defer cancel()
	for range 3 {
		if err = errors.Join(n.Start(), n.WaitReady(patient)); err == nil || ctx.Err() != nil {
			return nil
		}
	}
	return err
}

// slowDisk slows every sync. The node runs on, and so must still answer in time.
func (m *Maker) slowDisk() *fault {
	nodes, delay := m.node(), m.upTo(time.Second).Round(time.Millisecond)
	f, n := m.onNodes(fmt.Sprintf("slow by %v the disk of", delay), nodes), nodes[0]
	f.do = func(ctx context.Context, f *fault) error {
		return errors.Join(n.SetDisk(fmt.Sprint("slow ", delay)), f.wait(ctx))
	}
	f.undo, f.restarts, f.Silent = func() error { return n.SetDisk("") }, nil, nil
	return f
}

// brokenDisk makes writes fail. The node may exit over that, so the fault ends with a restart.
func (m *Maker) brokenDisk(how string) *fault {
	nodes := m.node()
	f, n := m.onNodes("make "+how+" the disk of", nodes), nodes[0]
	f.do = func(ctx context.Context, f *fault) error { return errors.Join(n.SetDisk(how), f.wait(ctx)) }
	f.undo = func() error { return errors.Join(n.SetDisk(""), n.Restart()) }
	return f
}

// clock restarts a node with its clock wrong, and later with it right.
func (m *Maker) clock() *fault {
	nodes := m.node()
	offset := []time.Duration{m.Period / 2, 3 * m.Period, 24 * time.Hour}[m.random.IntN(3)] * time.Duration(1-2*m.random.IntN(2))
	f, n := m.onNodes(fmt.Sprintf("shift by %v the clock of", offset), nodes), nodes[0]
	f.claims, f.lasts = append(f.claims, wrongClock), f.lasts+2*time.Second
	f.do = func(ctx context.Context, f *fault) error {
		n.ClockOffset = offset
		return errors.Join(n.Restart(), f.wait(ctx))
	}
	f.undo = func() error { n.ClockOffset = 0; return n.Restart() }
	return f
}
