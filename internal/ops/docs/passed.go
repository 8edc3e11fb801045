package docs

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/problem"
)

// fetch brings a whole text from another site only once, however many read it. After that it asks for what has changed.
// Readers share an answer only if its question left after they came.
func (o *Ops) fetch(ctx context.Context, read Read) (Text, error) {
	if read != (Read{Doc: read.Doc}) || !o.node.IsPassedOn(ctx, read.Doc) {
		return methodRead.Read(ctx, o.node, read.Doc, read)
	}
	came, last := time.Now(), o.passedTexts.of(read.Doc)
	select {
	case last.slot <- struct{}{}:
		defer func() { <-last.slot }()
	case <-ctx.Done():
		return Text{}, node.InTime(ctx.Err())
	}
	if asked := time.Now(); !last.askedAt.After(came) {
		t, err := o.fetchAfter(ctx, read, last.text)
		if err != nil {
			return Text{}, err
		}
		last.text, last.askedAt = t, asked
	}
	return last.text, nil
}

func (o *Ops) fetchAfter(ctx context.Context, read Read, old Text) (Text, error) {
	if old.Version == "" {
		return methodRead.Read(ctx, o.node, read.Doc, read)
	}
	c, err := methodChanges.Read(ctx, o.node, read.Doc, changesAfter{read.Doc, old.Version})
	if problem.Has(err, problem.VersionTooOld) {
		return o.fetchAfter(ctx, read, Text{})
	} else if err != nil {
		return Text{}, err
	}
	if c.to.Text, err = patched(old.Text, c.patches); err != nil {
		return Text{}, err
	}
	return c.to, o.node.KeepIfRoom(ctx, c.to.Pieces())
}
