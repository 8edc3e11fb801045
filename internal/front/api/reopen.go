package api

import (
	"context"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/problem"
)

const closedAfterRestore = "the whole cluster was restored from a backup, so only administrators get in until one confirms, with `quillmesh reopen`, " +
	"that the later revocations, walls, legal holds and erasures have been made again"

var errClosed = problem.New(problem.Recovering, "%s: ask an administrator", closedAfterRestore)

// isClosedTo keeps out the credentials that a restore may have brought back. Anyone may still ask for the status, which says why.
func (s *server) isClosedTo(credential *auth.Credential, needs right) bool {
	return len(s.policy.UnconfirmedRestores()) > 0 && credential.Role != auth.Administrator && !needs.early
}

// statusOfNode adds what only matters with security on.
func (s *server) statusOfNode(ctx context.Context) node.Status {
	status := s.node.Status(ctx)
	if ids := s.policy.UnconfirmedRestores(); len(ids) > 0 && s.Verifier != nil {
		status.Restores, status.Waiting = ids, append(status.Waiting, closedAfterRestore)
		status.AccessGivenUp = s.policy.GivenUp()
	}
	return status
}

type reopenRequest struct {
	Restores []string `json:"restores" jsonschema:"as GET /v1/status gave them, so that a late request confirms no later restore"`
}

func (s *server) reopen(c *call) error {
	var request reopenRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if len(request.Restores) == 0 {
		return problem.New(problem.BadRequest, "give restores, as GET /v1/status lists them. If it lists none, the cluster is open")
	}
	ids := slices.Compact(slices.Sorted(slices.Values(request.Restores)))
	c.detail = strings.Join(ids, " ")
	outcome, err := admin.ReopenOp.Do(&c.req, admin.PolicyRequest{Request: policy.Request{ConfirmsRestores: ids}})
	if err != nil {
		return err
	}
	return c.replySpread(outcome, spreadOf(outcome))
}
