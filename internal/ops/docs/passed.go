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
	if !read.isPlain() {
		return methodRead.Read(ctx, o.node, read.Doc, read)
	} else if read != (Read{Doc: read.Doc}) || !o.node.IsPassedOn(ctx, read.Doc) {
		return methodRead.Unheld().Read(ctx, o.node, read.Doc, read)
	}
	came, last := time.Now(), o.passedTexts.of(read.Doc)
	select {
	case last.slot <- struct{}{}:
		defer func() { <-last.slot }()
	case <-ctx.Done():
		return Text{}, node.InTime(ctx.Err())
	}
	if asked := time.Now(); !last.askedAt.After(came) {
		t, err := newestAfter(ctx, o.node, last.text,
			func() (Text, error) { return methodRead.Unheld().Read(ctx, o.node, read.Doc, read) },
			func() (changes, error) {
				return methodChanges.Unheld().Read(ctx, o.node, read.Doc, changesAfter{read.Doc, last.text.Version})
			})
		if err != nil {
			return Text{}, err
		}
		last.text, last.askedAt = t, asked
	}
	return last.text, nil
}

// newestAfter asks only for the changes to an old text, if there is one and its version is still usable.
func newestAfter(ctx context.Context, n *node.Runtime, old Text, whole func() (Text, error), changed func() (changes, error)) (Text, error) {
	if old.Version == "" {
		return whole()
	}
	c, err := changed()
	switch {
	case problem.Has(err, problem.VersionTooOld):
		return whole()
	case err != nil:
		return Text{}, err
	case len(c.patches) == 0:
		c.to.Text = old.Text
		return c.to, nil
	}
	if c.to.Text, err = patched(old.Text, c.patches); err != nil {
		return Text{}, err
	}
	return c.to, n.KeepIfRoom(ctx, c.to.Pieces())
}
