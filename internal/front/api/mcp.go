package api

import (
	"context"

	"quillmesh.dev/quillmesh/internal/front/mcp"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

const (
	maxMCPBody = 1 << 20
	// mcpGrowth is what a byte of a message can cost, decoded with no schema and then quoted in a refusal.
	mcpGrowth = 64
)

// serveMCP keeps a message within its credential's bounds, of which the MCP library knows nothing.
func (s *server) serveMCP() func(*call) error {
	handler := mcp.NewHandler(s, s.isStale, answerWithin)
	return func(c *call) error {
		var b body
		defer s.release(&b)
		if err := s.readBody(c, &b, maxMCPBody); err != nil {
			return err
		}
		if err := c.chargeAnswer(mcpGrowth * len(b.bytes)); err != nil {
			return err
		}
		ctx, cancel := c.req.Deadline()
		defer cancel()
		return handler.Serve(ctx, c.w, c.r, b.bytes, c.chargeAnswer)
	}
}

// isStale reports whether a read of a document or, for "", of them all would now be marked as stale.
func (s *server) isStale(ctx context.Context, doc string) bool {
	age, err := docs.StalenessOp.Do(s.reading(ctx), docs.StalenessQuery{Doc: doc})
	return err == nil && stalenessOf(age).Stale
}
