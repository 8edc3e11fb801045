package bench

import (
	"context"
	"errors"
	"net/http"
	"time"

	"quillmesh.dev/quillmesh/client"
)

// firstUses are what a client wants of a site that returns, whichever site answers.
var firstUses = []struct {
	figure string
	try    func(outage, context.Context) error
}{{"first_edit_ms", outage.tryEdit}, {"first_fresh_read_ms", outage.tryFreshRead}, {"first_watch_ms", outage.tryWatch}}

// awaitFirstUses may begin before the fault is mended. It returns when each of firstUses first worked.
func (o outage) awaitFirstUses(ctx context.Context) ([]time.Duration, error) {
	at := make([]time.Duration, len(firstUses))
	err := each(ctx, len(at), func(ctx context.Context, i int) error {
		err := until(ctx, 50*time.Millisecond, func() error { return firstUses[i].try(o, ctx) })
		at[i] = o.run.now()
		return err
	})
	return at, err
}

func (o outage) tryEdit(ctx context.Context) error {
	r := o.run
	_, err := r.request(ctx, http.MethodPost, o.site.senders[0].url+"/v1/docs/"+r.Doc+"/edits", r.fullStopAt(o.site.nearest[1]))
	return err
}

func (o outage) tryFreshRead(ctx context.Context) error {
	_, err := o.glance(ctx, "fresh=true&to=3000")
	return err
}

// tryWatch returns once a watch has had the text, and a status that is not stale.
func (o outage) tryWatch(ctx context.Context) error {
	hasText := false
	for event, err := range o.site.client.Watch(ctx, o.run.Doc, "") {
		if hasText = hasText || event.Kind == client.Reset; err != nil || hasText && event.Kind == client.Status && !event.Stale {
			return err
		}
	}
	return errors.New("the watch ended")
}
