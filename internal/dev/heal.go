package dev

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

// steadyFor is how long all must stay up: a link that has just healed can go down once more.
const steadyFor = 500 * time.Millisecond

// awaitLinks waits until the running nodes have all noticed that they can reach each other, for up to five seconds.
// While some link is still cut they never will, so it returns at once.
func (c control) awaitLinks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	state, credential := c.state(), c.cluster.Credential("playground", auth.Reader)
	if len(state.Cuts) > 0 {
		return
	}
	var running []Node
	for _, site := range state.Sites {
		for _, n := range site.Nodes {
			if n.State == lab.Running {
				running = append(running, n)
			}
		}
	}
	for since := time.Now(); ctx.Err() == nil && time.Since(since) < steadyFor; time.Sleep(20 * time.Millisecond) {
		if slices.ContainsFunc(running, func(n Node) bool { return nodesUp(ctx, n, credential) < len(running) }) {
			since = time.Now()
		}
	}
}

// nodesUp counts the nodes that n takes to be up, itself included.
func nodesUp(ctx context.Context, n Node, credential string) (up int) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/v1/cluster", nil)
	if err != nil {
		return 0
	}
	request.Header.Set("Authorization", "Bearer "+credential)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	var view struct {
		Sites []struct{ Nodes []struct{ Up bool } }
	}
	if json.NewDecoder(response.Body).Decode(&view) != nil {
		return 0
	}
	for _, site := range view.Sites {
		for _, other := range site.Nodes {
			if other.Up {
				up++
			}
		}
	}
	return up
}
