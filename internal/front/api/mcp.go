package api

import (
	"bytes"
	"io"
	"net/http"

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
		answer := heldAnswer{header: c.w.Header(), status: http.StatusOK}
		handler.ServeHTTP(&answer, &request)
		if err := c.chargeAnswer(answer.Len()); err != nil {
			return err
		}
		c.w.WriteHeader(answer.status)
		answer.WriteTo(c.w)
		return nil
	}
}

// heldAnswer lets the library end, and its several copies of an answer go, before a client that may never read is sent one.
type heldAnswer struct {
	bytes.Buffer
	header http.Header
	status int
}

func (a *heldAnswer) Header() http.Header    { return a.header }
func (a *heldAnswer) WriteHeader(status int) { a.status = status }
