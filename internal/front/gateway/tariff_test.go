package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// The stand-in does not say on which terms it served a call, so those that were asked for count.
func TestACallOnOtherTermsThanItsPriceIsUnpriced(t *testing.T) {
	t.Parallel()
	f := startFirm(t)
	agent := f.Credential("a", auth.Agent)
	f.Want(200, f.do(0, f.Admin, "PUT /v1/pool/prices/m", `{"prices":[{"from":"2020-01-01T00:00:00Z","input":3000000,"output":15000000}]}`))
	for i, c := range []struct {
		dialect  *gateway.Dialect
		terms    string
		isPriced bool
	}{
		{gateway.OpenAI, `"service_tier":"auto"`, true},
		{gateway.OpenAI, `"service_tier":"priority"`, false},
		{gateway.Responses, `"service_tier":"flex"`, false},
		{gateway.Anthropic, `"inference_geo":"us"`, false},
		{gateway.Anthropic, `"system":[{"type":"text","text":"Be brief.","cache_control":{"type":"ephemeral","ttl":"5m"}}]`, true},
		{gateway.Anthropic, `"system":[{"type":"text","text":"Be brief.","cache_control":{"type":"ephemeral","ttl":"1h"}}]`, false},
	} {
		doc := fmt.Sprint("d", i)
		base := f.create(doc)
		call := f.Want(200, f.do(0, agent, "POST /v1/docs/"+doc+c.dialect.Route, "{"+c.terms+","+askingIn(c.dialect, doc+" says a few words", i%2 == 0)[1:]))
		f.Want(200, f.do(0, agent, "POST /v1/docs/"+doc+"/edits", editing("a:1", base, fmt.Sprintf(`"reservation":%q`, call.Receipt))))
		row := f.Want(200, f.do(1, f.Admin, "GET /v1/docs/"+doc+"/spend?fresh=true", "")).Body
		if isPriced := strings.Contains(row, `"unpriced":0`); isPriced != c.isPriced || !strings.Contains(row, `"unknown":0`) {
			t.Errorf("with %s it is billed as %s", c.terms, row)
		}
	}
}
