package signon

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// provide runs a provider that answers any code with a token of these claims, and returns its address.
// Its keys and its UserInfo are at /keys and /user, where other handlers may take its place.
func provide(t *testing.T, claims jwt.MapClaims, others map[string]http.HandlerFunc) (issuer string) {
	public, private, _ := ed25519.GenerateKey(nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if other := others[r.URL.Path]; other != nil {
			other(w, r)
			return
		}
		self := "http://" + r.Host
		claims["iss"] = self
		token, _ := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(private)
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(map[string]any{ // One answer serves for discovery, keys and tokens.
			"issuer": self, "authorization_endpoint": self, "token_endpoint": self, "jwks_uri": self + "/keys", "userinfo_endpoint": self + "/user",
			"id_token_signing_alg_values_supported": []string{"EdDSA"}, "access_token": "unused", "id_token": token,
			"keys": []map[string]string{{"kty": "OKP", "crv": "Ed25519", "x": base64.RawURLEncoding.EncodeToString(public)}},
		})
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func newKeys(t *testing.T) (*auth.Authority, *auth.SignOnKey) {
	authority, _ := auth.NewAuthority()
	dir := t.TempDir()
	auth.MakeSignOnKey(dir)
	key, err := auth.LoadSignOnKey(dir)
	if err != nil {
		t.Fatal(err)
	}
	return authority, key
}

func TestOnlyALoginAfterARevocationGivesACredentialThatWorks(t *testing.T) {
	authority, key := newKeys(t)
	for _, ahead := range []time.Duration{0, 50 * time.Second} {
		for sinceRevocation, works := range map[time.Duration]bool{-30 * time.Second: false, 5 * time.Minute: true} {
			now, config := time.Now(), firm
			revoked := now.Add(-10 * time.Minute)
			config.Issuer = provide(t, jwt.MapClaims{
				"sub": "leaver", "groups": "staff", "aud": firm.ClientID, "nonce": derive("nonce", "secret"),
				"auth_time": revoked.Add(sinceRevocation + ahead).Unix(), "iat": now.Add(ahead).Unix(), "exp": now.Add(time.Hour).Unix(),
			}, nil)
			credential, err := New(config, "", key).Finish(t.Context(), Return{Secret: "secret", State: derive("state", "secret")},
				func(string) time.Time { return revoked })
			if err != nil {
				t.Fatal(err)
			}
			verifier := authority.Verifier()
			verifier.TrustSignOn(key)
			verifier.SetRevocations(auth.NewRevocationSet(auth.Revocation{Name: "leaver", At: revoked}))
			if _, err := verifier.Verify(credential); (err == nil) != works {
				t.Errorf("a login %v after the revocation, with the provider %v ahead: %v", sinceRevocation, ahead, err)
			}
		}
	}
}

func TestWhereAPersonsGroupsComeFrom(t *testing.T) {
	authority, key := newKeys(t)
	verifier := authority.Verifier()
	verifier.TrustSignOn(key)
	says := func(body string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, body) }
	}
	fails := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }
	many := []string{"tax", "ABCDEF00-0000-4000-8000-000000000000", "abcdef00000040008000000000000000"}
	for n := range 200 {
		many = append(many, fmt.Sprintf("%08x-abcd-4000-8000-0123456789ab", n))
	}
	for name, c := range map[string]struct {
		claims  jwt.MapClaims
		path    string
		handler http.HandlerFunc
		groups  []string
		refusal string
	}{
		"200 IDs":          {claims: jwt.MapClaims{"groups": many}, path: "/user", handler: fails, groups: many},
		"UserInfo":         {path: "/user", handler: says(`{"sub":"ann","groups":["tax"]}`), groups: []string{"tax"}},
		"another's":        {path: "/user", handler: says(`{"sub":"bob","groups":["tax"]}`), refusal: "unauthenticated"},
		"nowhere":          {path: "/user", handler: says(`{"sub":"ann"}`), refusal: "in no group"},
		"UserInfo is down": {path: "/user", handler: fails, refusal: "sign_on_down"},
		"keys are down":    {claims: jwt.MapClaims{"groups": "tax"}, path: "/keys", handler: fails, refusal: "sign_on_down"},
		"no key signed it": {claims: jwt.MapClaims{"groups": "tax"}, path: "/keys", handler: says(`{"keys":[]}`), refusal: "unauthenticated"},
		"elsewhere": {
			claims: jwt.MapClaims{"_claim_names": map[string]any{"groups": "a"}, "_claim_sources": map[string]any{"a": map[string]any{}}},
			path:   "/user", handler: says(`{"sub":"ann"}`), refusal: "does not send",
		},
	} {
		now, config := time.Now(), firm
		claims := jwt.MapClaims{"sub": "ann", "aud": firm.ClientID, "nonce": derive("nonce", "secret"), "iat": now.Unix(), "exp": now.Add(time.Hour).Unix()}
		maps.Copy(claims, c.claims)
		config.Issuer = provide(t, claims, map[string]http.HandlerFunc{c.path: c.handler})
		token, err := New(config, "", key).Finish(t.Context(), Return{Secret: "secret", State: derive("state", "secret")}, func(string) time.Time { return time.Time{} })
		if c.refusal != "" || err != nil {
			if c.refusal == "" || err == nil || !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("%s: %v, want %q", name, err, c.refusal)
			}
			continue
		}
		if credential, err := verifier.Verify(token); err != nil || !slices.Equal(credential.Groups, c.groups) {
			t.Errorf("%s: %+v: %v", name, credential, err)
		}
	}
}
