package docs

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/node"
)

// While a node keeps a document's words, it answers plain reads from those words. No such read can then be ahead of what a second cut leaves it.

// firstWordsWithin is how long a read of a range waits for the whole text. After that, a fresh answer within the promised 3 s comes first.
const firstWordsWithin = 800 * time.Millisecond

func (r *Read) isPlain() bool { return r.At == "" && !r.Passages }

func (o *Ops) mayHaveKept(ctx context.Context, read *Read) bool {
	return o.node.HasEarlierTexts(read.Doc) && read.isPlain() && o.node.IsPassedOn(ctx, read.Doc)
}

func (o *Ops) readWithKept(ctx context.Context, read Read) (Text, error) {
	k := o.keeper
	if !o.mayHaveKept(ctx, &read) {
		t, err := o.readByAnyWay(ctx, read)
		// If a snapshot has overtaken the read, its answer may be ahead of the words.
		if isOvertaken := o.mayHaveKept(ctx, &read) && k.find(read.Doc) != nil; err != nil || !isOvertaken {
			return t, err
		}
	}
	came := o.node.Now()
	if !o.node.IsCutOff(read.Doc) && k.Keeps(ctx, read.Doc) {
		renewed := make(chan error, 1)
		go func() { renewed <- k.renewUntilFresh(read.Doc, came) }()
		var tooLong <-chan time.Time
		if read.Range != nil && k.wordsOf(read.Doc).Version == "" {
			tooLong = time.After(firstWordsWithin)
		}
		select {
		case err := <-renewed:
			if t, ok := k.excerpt(ctx, read, k.wordsOf(read.Doc), false); ok && err == nil {
				return t, nil
			}
		case <-tooLong:
		case <-ctx.Done():
			return Text{}, node.InTime(ctx.Err())
		}
	}
	if read.Range == nil && k.isLineTooSlow(read.Doc) {
		return o.orKept(ctx, read, func() (Text, error) { return o.readByAnyWay(node.AtThisSite(ctx), read) }) // A stale text is better than none.
	}
	return o.orKept(ctx, read, func() (Text, error) { return o.readByAnyWay(ctx, read) })
}

// orKept gives the kept words if the site is cut off, before or during another way of reading.
func (o *Ops) orKept(ctx context.Context, read Read, otherwise func() (Text, error)) (Text, error) {
	if t, ok := o.keeper.give(ctx, read, false); ok {
		return t, nil
	}
	t, err := otherwise()
	if err != nil {
		if t, ok := o.keeper.give(ctx, read, false); ok {
			return t, nil
		}
	}
	return t, err
}

// give answers a plain read, for a node that reaches no other site. Barred is as in service.Superseded.
func (k *keeper) give(ctx context.Context, read Read, barred bool) (t Text, ok bool) {
	w := k.wordsOf(read.Doc)
	if w.Version == "" || !read.isPlain() || read.Fresh || !k.node.IsCutOff(read.Doc) || !k.node.MayGiveKept(ctx, read.Doc, w.askedAt) {
		return Text{}, false
	}
	return k.excerpt(ctx, read, w, barred)
}

// excerpt gives a read its part of some words, if the replica agrees.
func (k *keeper) excerpt(ctx context.Context, read Read, w *words, barred bool) (t Text, ok bool) {
	if w.Version == "" || k.ask(context.WithoutCancel(ctx), service.Superseded{Doc: read.Doc, Kept: w.Version, After: read.After, Barred: barred}) != nil {
		return Text{}, false
	}
	if t = w.Text; read.Range != nil {
		t.Text, _, _ = cutAt(t.Text, read.Range.To)
		_, t.Text, _ = cutAt(t.Text, read.Range.From)
	}
	return t, true
}
