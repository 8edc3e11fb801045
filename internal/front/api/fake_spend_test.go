package api

import (
	"context"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/standin"
)

// The fake node grants every model call and budget. Package gateway tests those on real nodes.

func (*fakeNode) Answers() *memory.Pool { return memory.NewPool(128 << 20) }

func (*fakeNode) OweCall(context.Context, tokens.ModelCall, int64, time.Duration) (string, error) {
	return "receipt", nil
}

func (*fakeNode) RenewCall(context.Context, tokens.ModelCall, time.Duration) error { return nil }
func (*fakeNode) ReportCall(context.Context, tokens.ModelCall, int64, time.Duration) error {
	return nil
}

func (*fakeNode) SpentToday() (time.Time, int64, bool) { return time.Time{}, 0, false }

func standInProviders(t *testing.T) gateway.Providers {
	p, err := standin.Start(nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	openAI, _ := gateway.NewProvider(p.URL+"/v1", standin.Key)
	anthropic, _ := gateway.NewProvider(p.URL, standin.Key)
	return gateway.Providers{"openai": openAI, "anthropic": anthropic}
}
