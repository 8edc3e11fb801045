package drive

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// createDocs makes empty documents as the faults go on, and at once looks for each at another site, which may not say 404.
func (r *Round) createDocs(ctx, running context.Context) {
	c := &client{Round: r, random: r.random(createStream)}
	for n := 0; sleep(running, c.upTo(time.Second)); n++ {
		name, node := fmt.Sprintf("verify-%d-new-%d-%d-%d", r.Seed, r.Number, r.Recorder, n), c.random.IntN(len(r.Nodes))
		create := &record.Creation{Doc: name, Call: r.call(ctx, node, http.MethodPut, "/v1/docs/"+name, nil, nil)}
		if r.Write(record.Event{Create: create}); create.OK() {
			r.created = append(r.created, name)
			c.node = r.elsewhere(node, c.random)
			c.record(ctx, &record.Read{Doc: name})
		}
	}
}

// findCreated looks at every site for each document that the round created.
func (r *Round) findCreated(ctx context.Context) error {
	for i, name := range r.created {
		for _, node := range r.onePerSite(i) {
			read := &record.Read{Doc: name}
			err := r.persist(ctx, func() error {
				if r.read(ctx, node, read); read.Refused() {
					return nil
				}
				return failure(read.Call)
			})
			if err != nil {
				return fmt.Errorf("%s at %s: %w", name, r.Nodes[node].Name, err)
			}
			r.Write(record.Event{Read: read})
		}
	}
	return nil
}
