// Package docs creates, lists, reads, searches and edits documents.
package docs

import (
	lru "github.com/hashicorp/golang-lru"

	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/slots"
)

// Ops carries out this package's operations at one node.
type Ops struct {
	node   *node.Runtime
	work   *heavy.Work
	tokens *tokens.Ops

	texts, passedTexts texts
	keeper             *keeper
	searches           clause.Memo
	searchers          slots.Turnstile
	insertions         *lru.Cache // see importedInsertions
}

func New(n *node.Runtime, work *heavy.Work, t *tokens.Ops) *Ops {
	o := &Ops{node: n, work: work, tokens: t, searches: clause.NewMemo(), searchers: slots.NewTurnstile(), keeper: &keeper{node: n, read: methodRead, changes: methodChanges}}
	o.insertions, _ = lru.New(rememberedImports) // It fails only for a size of 0.
	n.Attach(o)
	n.SetKeeper(o.keeper)
	return o
}
