package signon

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// provide runs a provider that answers any code with a token of these claims, and returns its address.
func provide(t *testing.T, claims jwt.MapClaims) (issuer string) {
	public, private, _ := ed25519.GenerateKey(nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		self := "http://" + r.Host
		claims["iss"] = self
		token, _ := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(private)
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(map[string]any{ // One answer serves for discovery, keys and tokens.
			"issuer": self, "authorization_endpoint": self, "token_endpoint": self, "jwks_uri": self,
			"id_token_signing_alg_values_supported": []string{"EdDSA"}, "access_token": "unused", "id_token": token,
			"keys": []map[string]string{{"kty": "OKP", "crv": "Ed25519", "x": base64.RawURLEncoding.EncodeToString(public)}},
		})
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestOnlyALoginAfterARevocationGivesACredentialThatWorks(t *testing.T) {
	authority, _ := auth.NewAuthority()
	dir := t.TempDir()
	auth.MakeSignOnKey(dir)
	key, err := auth.LoadSignOnKey(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, ahead := range []time.Duration{0, 50 * time.Second} {
		for sinceRevocation, works := range map[time.Duration]bool{-30 * time.Second: false, 5 * time.Minute: true} {
			now, config := time.Now(), firm
			revoked := now.Add(-10 * time.Minute)
			config.Issuer = provide(t, jwt.MapClaims{
				"sub": "leaver", "groups": "staff", "aud": firm.ClientID, "nonce": derive("nonce", "secret"),
				"auth_time": revoked.Add(sinceRevocation + ahead).Unix(), "iat": now.Add(ahead).Unix(), "exp": now.Add(time.Hour).Unix(),
			})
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
