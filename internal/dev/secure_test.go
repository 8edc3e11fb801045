package dev

import (
	"context"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

func TestSharesAndWallsCanBeTriedWithNoCertificate(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config := lab.Config{Binary: labtest.Binary(t), Dir: t.TempDir(), Secure: true, Delays: &lab.Delays{}}
	p, err := Start(ctx, config, 20_000)
	must(err)
	defer p.Close()
	credentials := map[string]string{}
	for _, person := range p.People {
		credentials[person.Name] = person.Credential
	}
	as := func(name string) *client.Client {
		c, err := client.New(client.Config{URLs: p.Cluster.Nodes.URLs(), Credential: credentials[name]})
		must(err)
		t.Cleanup(c.Close)
		return c
	}
	reading := func(want map[string]string) {
		t.Helper()
		for name, code := range want {
			if _, err := as(name).Read(ctx, Doc, client.ReadOptions{Fresh: true}); client.Code(err) != code || code == "" && err != nil {
				t.Errorf("%s reads with %v, not %q", name, err, code)
			}
		}
	}
	reading(map[string]string{"nobody": "unauthenticated", "ada": "", "ben": "", "guest": "forbidden"})
	must(as("ada").Share(ctx, Doc, client.Share{ID: "s", Name: "guest", Role: "reader"}))
	must(as("admin").RaiseWall(ctx, client.Wall{ID: "w", Docs: []string{Doc}, Groups: []string{"litigation"}}))
	afterwards := map[string]string{"ada": "", "ben": "forbidden", "guest": ""}
	reading(afterwards)

	working, rest := context.WithCancel(ctx)
	go p.RunAgents(working, 9)
	for event, err := range as("guest").Watch(ctx, Doc, "") {
		if must(err); event.Kind == client.Change {
			break
		}
	}
	rest()
	p.Close()

	// The first run's credentials still work on its data.
	p, err = Start(ctx, config, 20_000)
	must(err)
	defer p.Close()
	state, err := Send(ctx, p.Control, "kill", Order{Target: lab.Varnholm})
	if must(err); state.People != nil {
		t.Error("the control endpoint gives credentials")
	}
	reading(afterwards)
}
