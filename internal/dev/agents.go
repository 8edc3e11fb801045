package dev

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/prose"
)

const (
	excerptLength = 400
	suggestEvery  = 40   // of an agent's rewrites waits for a person
	firstScreen   = 4000 // half of all edits fall here, where someone who opens the editor sees them
)

// RunAgents has n scripted agents, spread over the sites, edit the contract until ctx ends.
func (p *Playground) RunAgents(ctx context.Context, n int) {
	run := strings.ToLower(rand.Text()[:4]) // IDs are remembered for ever, so each run needs new writers.
	var all sync.WaitGroup
	for i := range n {
		a := agent{client: p.clientAt(lab.Sites[i%3], fmt.Sprintf("agent-%d/%s", i+1, run)), prose: prose.New(mathrand.Uint64())}
		a.reviewer = p.clientAt(lab.Sites[i%3], "")
		all.Go(func() { a.work(ctx) })
	}
	all.Wait()
}

type agent struct {
	client   *client.Client
	reviewer *client.Client // rejects what has become outdated, as no agent may
	prose    prose.Writer
	length   int // of the document, when last seen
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
	r, found := rewording(a.prose, doc.Text)
	if !found {
		return
	}
	r.Base, r.From, r.To, r.Tokens = doc.Version, from, from+excerptLength, 60+a.prose.Int64N(241)
	r.Mode = client.IfUnchanged
	if a.prose.IntN(suggestEvery) == 0 {
		r.Mode = client.Suggest
	}
	ack, err := a.client.Replace(ctx, Doc, r)
	if err == nil && ack.State == client.StateOutdated {
		a.reviewer.Reject(ctx, Doc, ack.ID) // Nobody else would clear these away.
	}
}

// rewording quotes one of the excerpt's sentences. It swaps a word for another of its kind or, now and then, writes a new sentence.
func rewording(w prose.Writer, excerpt string) (r client.Replacement, found bool) {
	sentences := wholeSentence.FindAllStringSubmatch(excerpt, -1)
	if len(sentences) == 0 {
		return r, false
	}
	old := sentences[w.IntN(len(sentences))][1]
	if w.IntN(5) == 0 {
		return client.Replacement{Old: old, New: w.Sentence(), Reason: "Restate the obligation."}, true
	}
	words := strings.Fields(strings.TrimSuffix(old, "."))
	for _, i := range w.Perm(len(words)) {
		if next := w.Alternative(words[i]); next != "" && next != words[i] {
			reason := fmt.Sprintf("Prefer %q to %q.", next, words[i])
			words[i] = next
			return client.Replacement{Old: old, New: strings.Join(words, " ") + ".", Reason: reason}, true
		}
	}
	return r, false
}

var wholeSentence = regexp.MustCompile(`\s(The [^\n]+?\.)\s`)
