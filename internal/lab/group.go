package lab

import (
	"context"
	"errors"
	"sync"
)

// Group is any set of nodes, often a site. What is done to a group is done to all its nodes at once.
type Group []*Node

func (g Group) Start() error    { return g.try((*Node).Start) }
func (g Group) Stop() error     { return g.try((*Node).Stop) }
func (g Group) Restart() error  { return g.try((*Node).Restart) }
func (g Group) Wipe() error     { return g.try((*Node).Wipe) }
func (g Group) PowerOff() error { return g.try((*Node).PowerOff) }
func (g Group) Kill()           { g.do((*Node).Kill) }
func (g Group) Pause()          { g.do((*Node).Pause) }
func (g Group) Resume()         { g.do((*Node).Resume) }

func (g Group) RestoreDisk(label string) error {
	return g.try(func(n *Node) error { return n.RestoreDisk(label) })
}

func (g Group) SetDisk(fault string) error {
	return g.try(func(n *Node) error { return n.SetDisk(fault) })
}

func (g Group) WaitReady(ctx context.Context) error {
	// One node that died explains why the others wait, so stop at the first failure.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return g.try(func(n *Node) error {
		err := n.WaitReady(ctx)
		if err != nil {
			cancel()
		}
		return err
	})
}

// URLs lists where clients reach the nodes.
func (g Group) URLs() []string {
	urls := make([]string, len(g))
	for i, n := range g {
		urls[i] = n.URL
	}
	return urls
}

// Crashed returns the nodes whose latest process ended without being told to.
func (g Group) Crashed() Group {
	return g.where(func(n *Node) bool { return n.State() == Crashed })
}

func (g Group) where(keep func(*Node) bool) Group {
	var kept Group
	for _, n := range g {
		if keep(n) {
			kept = append(kept, n)
		}
	}
	return kept
}

func (g Group) do(f func(*Node)) {
	g.try(func(n *Node) error { f(n); return nil })
}

func (g Group) try(f func(*Node) error) error {
	errs := make([]error, len(g))
	var all sync.WaitGroup
	for i, n := range g {
		all.Go(func() { errs[i] = f(n) })
	}
	all.Wait()
	return errors.Join(errs...)
}
