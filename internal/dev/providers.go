package dev

import (
	"fmt"
	"os"

	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/standin"
)

var realProviders = map[*gateway.Dialect]string{gateway.OpenAI: "https://api.openai.com/v1", gateway.Anthropic: "https://api.anthropic.com"}

// startProviders points the nodes at each real provider whose key is in the environment, and at the stand-in for the others.
func (p *Playground) startProviders(config *lab.Config) (err error) {
	if p.standIn, err = standin.Start(nil); err != nil {
		return err
	}
	for _, dialect := range []*gateway.Dialect{gateway.OpenAI, gateway.Anthropic} {
		url, note := realProviders[dialect], "the real provider, at your cost"
		if os.Getenv(dialect.KeyVariable()) == "" {
			url, note = p.standIn.BaseURL(dialect.Name), "a stand-in, which is no model; for the real one, set "+dialect.KeyVariable()
			config.Env = append(config.Env, dialect.KeyVariable()+"="+standin.Key)
		}
		config.Flags = append(config.Flags, "--provider", dialect.Name+"="+url)
		p.Providers = append(p.Providers, fmt.Sprintf("Calls to %s go to %s.", dialect.Name, note))
	}
	return nil
}
