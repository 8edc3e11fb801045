package dev

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/check/lab"
	"quillmesh.dev/quillmesh/internal/check/prose"
)

const (
	excerptLength = 400
	firstScreen   = 4000 // half of all edits fall here, where someone who opens the editor sees them
)

// RunAgents has n scripted agents, spread over the sites, edit the contract until ctx ends.
func (p *Playground) RunAgents(ctx context.Context, n int) {
	run := strings.ToLower(rand.Text()[:4]) // IDs are remembered for ever, so each run needs new writers.
	var all sync.WaitGroup
	for i := range n {
		a := agent{client: p.clientAt(lab.Sites[i%3], fmt.Sprintf("agent-%d/%s", i+1, run)), prose: prose.New(mathrand.Uint64())}
		all.Go(func() { a.work(ctx) })
	}
	all.Wait()
}

type agent struct {
	client *client.Client
	prose  prose.Writer
	length int // of the document, when last seen
}

func (a *agent) work(ctx context.Context) {
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, 30*time.Second)
		a.revise(attempt)
		cancel()
	}
}

// revise reads a little, thinks, and edits what it read. Refusals are part of the show, so it ignores them.
func (a *agent) revise(ctx context.Context) {
	reach := a.length
	if a.prose.IntN(2) == 0 {
		reach = min(reach, firstScreen)
	}
	from := a.prose.IntN(max(1, reach-excerptLength))
	doc, err := a.client.Read(ctx, Doc, client.ReadOptions{Range: &client.Range{From: from, To: from + excerptLength}})
	select {
	case <-ctx.Done():
	case <-time.After(time.Second + mathrand.N(3*time.Second)):
	}
	if err != nil {
		return
	}
	a.length = doc.Length
	if patch, ok := rewording(a.prose, doc.Text); ok {
		patch.At += from
		a.client.Edit(ctx, Doc, client.Edit{Base: doc.Version, Patches: []client.Patch{patch}, Tokens: 60 + a.prose.Int64N(241)})
	}
}

// rewording swaps one of the excerpt's words for another of its kind or, now and then, rewrites a whole sentence.
func rewording(w prose.Writer, excerpt string) (client.Patch, bool) {
	if sentences := strings.SplitAfter(excerpt, ". "); w.IntN(5) == 0 && len(sentences) > 2 {
		if old := sentences[1]; strings.HasPrefix(old, "The ") && !strings.Contains(old, "\n") {
			return replacement(sentences[:1], old, w.Sentence()+" "), true
		}
	}
	words := strings.SplitAfter(excerpt, " ")
	for _, i := range w.Perm(len(words)) {
		old := strings.TrimRight(words[i], ". ")
		// The first and last words may be parts of longer ones.
		if next := w.Alternative(old); next != "" && next != old && i > 0 && i < len(words)-1 {
			return replacement(words[:i], old, next), true
		}
	}
	return client.Patch{}, false
}

func replacement(before []string, old, next string) client.Patch {
	return client.Patch{At: utf8.RuneCountInString(strings.Join(before, "")), Delete: utf8.RuneCountInString(old), Insert: next}
}
