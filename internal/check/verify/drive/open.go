package drive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// open readies the cluster for a round. Nothing here is recorded: the round starts from the texts that it leaves.
func (r *Round) open(ctx context.Context) error {
	r.began = time.Now()
	if r.Number == 1 {
		if err := r.eachDoc(func(doc *document) error { return r.found(ctx, doc) }); err != nil {
			return fmt.Errorf("founding the documents: %w", err)
		}
	}
	return r.persist(ctx, func() (err error) {
		var pool record.Totals
		if err := failure(r.call(ctx, 0, http.MethodGet, "/v1/pool", nil, &pool)); err != nil {
			return fmt.Errorf("reading the pool: %w", err)
		}
		if r.Limit == 0 {
			r.Limit = pool.Limit
		}
		r.firstDay, err = time.Parse(time.RFC3339, pool.Day)
		return err
	})
}

// found gives a document its founding text, or waits for recorder 0 to. Then it waits until every node has it.
func (r *Round) found(ctx context.Context, doc *document) error {
	if r.Recorder == 0 {
		if err := r.create(ctx, doc); err != nil {
			return fmt.Errorf("%s: %w", doc.name, err)
		}
	}
	for node := range r.Nodes {
		err := r.persist(ctx, func() error {
			head, err := r.head(ctx, node, doc)
			if err == nil && head.Length == 0 {
				err = errors.New("it is empty")
			}
			doc.founded = head.Version
			return err
		})
		if err != nil {
			return fmt.Errorf("%s at %s: %w", doc.name, r.Nodes[node].Name, err)
		}
	}
	return nil
}

func (r *Round) create(ctx context.Context, doc *document) error {
	if err := r.persist(ctx, func() error { return failure(r.call(ctx, 0, http.MethodPut, "/v1/docs/"+doc.name, nil, nil)) }); err != nil {
		return err
	}
	var head record.Text
	if err := r.persist(ctx, func() (err error) { head, err = r.head(ctx, 0, doc); return err }); err != nil {
		return err
	}
	if head.Length != 0 {
		return errors.New("this cluster has been checked with this seed; use another")
	}
	request := record.Request{ID: Writer + "/founder:1", Base: head.Version, Patches: []record.Patch{{Insert: doc.text}}}
	return r.persist(ctx, func() error { return failure(r.post(ctx, 0, doc.name, request).Call) })
}

// head reads a document's version and length, without its text.
func (r *Round) head(ctx context.Context, node int, doc *document) (head record.Text, err error) {
	err = failure(r.call(ctx, node, http.MethodGet, "/v1/docs/"+doc.name+"?from=0&to=0&local=true", nil, &head))
	return head, err
}

func (r *Round) eachDoc(step func(*document) error) error {
	var group errgroup.Group
	group.SetLimit(32)
	for _, doc := range r.docs {
		group.Go(func() error { return step(doc) })
	}
	return group.Wait()
}

func failure(c record.Call) error {
	switch {
	case c.OK():
		return nil
	case c.Status == 0:
		return errors.New("no answer")
	}
	return fmt.Errorf("%d %s %s", c.Status, c.Code, c.Detail)
}
