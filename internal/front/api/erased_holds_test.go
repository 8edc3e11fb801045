package api

import (
	"context"
	"net/http"
	"strings"
	"testing"
)

func TestAnErasureEndsItsHoldsThoughItsClientHangsUp(t *testing.T) {
	t.Parallel()
	sites := startQuickSites(t).of(t)
	for _, doc := range []string{"lease", "memo"} {
		sites[1].want("PUT /v1/docs/"+doc, "", 201)
		sites[1].want("POST /v1/docs/"+doc+"/reservations", `{"id":"bot:1","tokens":10,"ttl_ms":600000}`, 200)
	}
	ctx, hangUp := context.WithCancel(t.Context())
	erasure, _ := http.NewRequestWithContext(ctx, "DELETE", sites[0].url+"/v1/docs/lease", nil)
	go http.DefaultClient.Do(erasure)
	sites[0].eventually("the erasure", func() bool { return sites[0].do("GET /v1/docs/lease", "").StatusCode == 404 })
	hangUp()
	sites[2].eventually("the end of its hold", func() bool {
		holds := sites[2].do("GET /v1/pool/holds", "").body
		return strings.Contains(holds, "memo") && !strings.Contains(holds, "lease")
	})
}
