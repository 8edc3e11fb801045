package signon

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"quillmesh.dev/quillmesh/internal/check/silent"
)

func TestASilentConnectionToTheProviderFailsOnlyOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := silent.Start(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"issuer":%[1]q,"authorization_endpoint":%[1]q,"token_endpoint":%[1]q,"jwks_uri":%[1]q}`, silent.URL)
		}))
		s := New(Config{Issuer: silent.URL}, "", nil)
		provider.Attach(s.http.Transport.(*http.Transport))
		reach := func() error {
			time.Sleep(2 * rediscoverAfter)
			return s.withProvider(t.Context(), "", func(context.Context, *oidc.Provider, *oauth2.Config) error { return nil })
		}
		before := reach()
		provider.Silence()
		if first, second := reach(), reach(); before != nil || first == nil || second != nil {
			t.Errorf("before the silence: %v; then: %v; then: %v", before, first, second)
		}
	})
}
