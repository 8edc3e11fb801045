package node

import (
	"crypto/tls"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/node/policy"
)

// Until its list of walls and revocations is complete, a node cannot tell whether the whole cluster has been restored.
func TestNothingExpiresWhileASecureClusterMayBeClosed(t *testing.T) {
	n := &Runtime{clock: &clock{started: time.Now(), gate: pool.NewGate(0, time.Hour)}, policy: new(policy.List)}
	if n.SetRetention(time.Hour, n.clock.Now()); n.retention() != time.Hour {
		t.Errorf("without security, which never closes, history is kept for %v", n.retention())
	}
	if n.config.TLS = new(tls.Config); n.retention() != 0 {
		t.Errorf("history is kept only for %v", n.retention())
	}
}
