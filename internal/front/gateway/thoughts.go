package gateway

import (
	"crypto/sha256"

	lru "github.com/hashicorp/golang-lru"
)

// An answer shows only a summary of the model's thinking, with a seal. When an agent sends that back, the provider
// bills all of the thinking as input, and says that the seal's length tells nothing of it. What bounds it is the output
// of the call that made it. So a node remembers that, and holds the most that any model writes for a seal that it does not know.

const (
	// longestOutput and longestInput are the largest that Anthropic publishes for any model.
	longestOutput = 128_000
	longestInput  = 1_000_000
	// rememberedThoughts take about 4 MB.
	rememberedThoughts = 16_384
)

// A thought is the digest of a seal.
type thought [sha256.Size]byte

// thoughtOf names the model too, since another counts the same words differently.
type thoughtOf struct {
	model string
	thought
}

// thoughts is safe for concurrent use.
type thoughts struct{ outputs *lru.Cache }

func newThoughts() thoughts {
	outputs, _ := lru.New(rememberedThoughts) // It fails only for a size of 0.
	return thoughts{outputs}
}

func (t thoughts) remember(model string, r reading) {
	if !r.hasUsage() { // Then their length is unknown.
		return
	}
	for _, made := range r.thoughts {
		t.outputs.Add(thoughtOf{model, made}, r.output)
	}
}

// hiddenTokens bounds what some thoughts add to a request's input.
func (t thoughts) hiddenTokens(model string, replayed []thought) (tokens int64) {
	for _, one := range replayed {
		if output, known := t.outputs.Get(thoughtOf{model, one}); known {
			tokens += output.(int64)
		} else {
			tokens += longestOutput
		}
	}
	return min(tokens, longestInput)
}
