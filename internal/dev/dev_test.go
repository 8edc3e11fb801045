package dev

import (
	"context"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestAgentsEditAndTheContractOutlivesThePlayground(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	config := lab.Config{Binary: labtest.Binary(t), Dir: t.TempDir()}
	p, err := Start(ctx, config, 20_000)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	if state, err := Send(ctx, p.Control, "kill", Order{Target: lab.Northmoor}); err != nil || state.Sites[2].Nodes[0].State != lab.Down {
		t.Fatal(state, err)
	}
	working, rest := context.WithCancel(ctx)
	go p.RunAgents(working, 9)
	var edited client.Event
	for edited, err = range p.clientAt(lab.Varnholm, "").Watch(ctx, Doc, "") {
		if edited.Kind == client.Change {
			break
		}
	}
	if rest(); err != nil {
		t.Fatal(err)
	}
	p.Close()

	if p, err = Start(ctx, config, 90_000); err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	doc, err := p.clientAt(lab.Northmoor, "").Read(ctx, Doc, client.ReadOptions{After: edited.Version})
	if err != nil || doc.Length < 19_000 || doc.Length > 22_000 {
		t.Fatalf("%d characters: %v", doc.Length, err)
	}
}
