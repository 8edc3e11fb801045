package api

import (
	"bytes"
	"io"

	"quillmesh.dev/quillmesh/internal/front/mcp"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	maxMCPBody = 1 << 20
	// mcpGrowth is what a byte of a message can cost, decoded with no schema and then quoted in a refusal.
	mcpGrowth = 64
)

// serveMCP keeps a message within its credential's bounds, of which the MCP library knows nothing.
func (s *server) serveMCP() func(*call) error {
	handler := mcp.Handler(s, answerWithin)
	return func(c *call) error {
		var b body
		defer s.release(&b)
		if err := s.readBody(c, &b, maxMCPBody); err != nil {
			return err
		}
		// A batch would be thousands of calls at once, counted as one. MCP itself dropped them in 2025.
		if !bytes.HasPrefix(bytes.TrimSpace(b.bytes), []byte("{")) {
			return problem.New(problem.BadRequest, "send one JSON-RPC message in each request, not a batch")
		}
		if err := c.chargeAnswer(mcpGrowth * len(b.bytes)); err != nil {
			return err
		}
		request := *c.r
		request.Body = io.NopCloser(bytes.NewReader(b.bytes))
		handler.ServeHTTP(c.w, &request)
		return nil
	}
}
