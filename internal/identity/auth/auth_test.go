package auth

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"quillmesh.dev/quillmesh/internal/problem"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var alice = Grant{Name: "alice", Role: Editor, Docs: []string{"contract", "merger-*"}}

func issue(a *Authority, g Grant, life time.Duration) string {
	token, _, err := a.Issue(g, time.Now().Add(life))
	return must(token, err)
}

func TestWhoOwnsAnID(t *testing.T) {
	for id, want := range map[string]bool{"alice:1": true, "alice/tab:1": true, "alice": false, "alice2:1": false, "bob:alice:1": false} {
		if alice.Owns(id) != want {
			t.Errorf("Owns(%q) is not %v", id, want)
		}
	}
}

func TestBadGrantsAreNotIssued(t *testing.T) {
	a := must(NewAuthority())
	for _, g := range []Grant{
		{Name: "alice/tab", Role: Editor, Docs: alice.Docs},
		{Name: "alice:1", Role: Editor, Docs: alice.Docs},
		{Name: "", Role: Editor, Docs: alice.Docs},
		{Name: "alice", Role: "root", Docs: alice.Docs},
		{Name: "alice", Role: Editor},
		{Name: "alice", Role: Editor, Docs: []string{"a*b"}},
		{Name: "alice", Role: Editor, Docs: []string{"contract~names"}},
		{Name: "alice", Role: Editor, Docs: alice.Docs, Rate: -1},
	} {
		if _, _, err := a.Issue(g, time.Now().Add(time.Hour)); err == nil {
			t.Errorf("issued %+v", g)
		}
	}
}

func TestForgeriesAreRefused(t *testing.T) {
	a := must(NewAuthority())
	v, token := a.Verifier(), issue(a, alice, time.Hour)
	genuine := *must(v.parse(token))
	resigned := func(method jwt.SigningMethod, key any, change func(*claims)) string {
		c := genuine
		change(&c)
		return must(jwt.NewWithClaims(method, &c).SignedString(key))
	}
	parts := strings.Split(token, ".")
	promoted := strings.Replace(string(must(base64.RawURLEncoding.DecodeString(parts[1]))), "editor", "administrator", 1)
	last := len(token) - 1
	for name, forged := range map[string]string{
		"another cluster's":    issue(must(NewAuthority()), alice, time.Hour),
		"promoted":             parts[0] + "." + base64.RawURLEncoding.EncodeToString([]byte(promoted)) + "." + parts[2],
		"unsigned":             resigned(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, func(*claims) {}),
		"HMAC with public key": resigned(jwt.SigningMethodHS256, []byte(v.key), func(*claims) {}),
		"eternal":              resigned(jwt.SigningMethodEdDSA, a.signingKey, func(c *claims) { c.Expires = nil }),
		"irrevocable":          resigned(jwt.SigningMethodEdDSA, a.signingKey, func(c *claims) { c.ID = "" }),
		"for another service":  resigned(jwt.SigningMethodEdDSA, a.signingKey, func(c *claims) { c.Audience = []string{"mail"} }),
		"with a line break":    token[:last] + "\n" + token[last:],
		"with spare bits set":  token[:last] + string(token[last]+1),
		"cut short":            token[:last],
	} {
		if _, err := v.Verify(forged); err != errForged {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if c := must(v.Verify(token)); c.Name != "alice" || c.Role != Editor || c.Rate != DefaultRate {
		t.Errorf("the genuine one reads as %+v", c.Grant)
	}
}

func TestACredentialThatClaimsToFollowALaterRevocationEndsWithThisOne(t *testing.T) {
	a, late := must(NewAuthority()), alice
	late.After = time.Now().Add(time.Hour)
	unused, v := issue(a, late, 2*time.Hour), a.Verifier()
	v.SetRevocations(NewRevocationSet(Revocation{Name: "alice", At: time.Now()}))
	if _, err := v.Verify(unused); err == nil {
		t.Error("it still works")
	}
}

func TestRememberedCredentialsStillExpireAndCanBeRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := must(NewAuthority())
		v := a.Verifier()
		expect := func(token string, want error) {
			t.Helper()
			if _, err := v.Verify(token); err != want {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		first, second := issue(a, alice, time.Hour), issue(a, alice, time.Hour)
		streaming := must(v.Verify(first))
		v.SetRevocations(NewRevocationSet(Revocation{ID: streaming.ID}))
		expect(first, errRevoked)
		expect(second, nil)
		if streaming.Valid() == nil {
			t.Error("an open stream outlives its revocation")
		}

		again := alice
		again.After = time.Now()
		v.SetRevocations(NewRevocationSet(Revocation{Name: "alice", At: again.After}, Revocation{Name: "alice", At: time.Now().Add(-time.Hour)}))
		time.Sleep(time.Millisecond)
		third := issue(a, again, time.Hour)
		if _, err := v.Verify(second); !problem.Has(err, problem.Unauthenticated) || !strings.Contains(err.Error(), "were revoked") {
			t.Errorf("a credential of a revoked name: %v", err)
		}
		expect(third, nil)

		time.Sleep(time.Hour)
		expect(third, errExpired)
		expect(issue(a, again, time.Hour), nil)
		if _, kept := v.known.Load(third); kept {
			t.Error("an expired credential is remembered for ever")
		}
		expect(third, errExpired)
		expect("", errMissing)
	})
}

func TestBoundsAreSharedByAllRequestsWithOneCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, g := must(NewAuthority()), alice
		g.Rate, g.Connections = 10, 3
		v, token := a.Verifier(), issue(a, g, time.Hour)
		admitted := func(leave bool) (n int) {
			for range 100 {
				if c := must(v.Verify(token)); c.Enter() == nil {
					if n++; leave {
						c.Leave()
					}
				}
			}
			return n
		}
		if n := admitted(true); n != 10 {
			t.Errorf("a burst of %d", n)
		}
		time.Sleep(time.Second / 2)
		if n := admitted(true); n != 5 {
			t.Errorf("%d in half a second", n)
		}
		time.Sleep(time.Second)
		if n := admitted(false); n != 3 {
			t.Errorf("%d open at once", n)
		}
	})
}

func TestKeysAreCheckedAtTheStart(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	must(0, must(NewAuthority()).Enrol(dir, "a/1"))
	must(0, must(NewAuthority()).Enrol(other, "a/1"))
	if _, err := LoadKeys(dir, "a/2"); err == nil || !strings.Contains(err.Error(), "for a/1, not a/2") {
		t.Errorf("with another node's keys: %v", err)
	}
	must(0, os.Rename(filepath.Join(other, CAFile), filepath.Join(dir, CAFile)))
	if _, err := LoadKeys(dir, "a/1"); err == nil {
		t.Error("loaded a certificate that no peer would accept")
	}
}

func TestEndOfTheAuthorityIsReportedAndIsNotRenewedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, dir := must(NewAuthority()), t.TempDir()
		time.Sleep(19 * year)
		must(0, a.Enrol(dir, "a/1"))
		if expires := must(LoadKeys(dir, "a/1")).Expires; !expires.Equal(a.ca.NotAfter) {
			t.Errorf("the node expects its certificate to work until %v, and its authority ends at %v", expires, a.ca.NotAfter)
		}
		time.Sleep(year + time.Hour)
		if _, err := LoadKeys(dir, "a/1"); err == nil {
			t.Error("loaded a certificate whose authority has ended")
		}
		if a.Enrol(dir, "a/1") == nil {
			t.Error("renewed a certificate that no node can use")
		}
	})
}

func TestClientsSeeTheOperatorsCertificate(t *testing.T) {
	dir, public := t.TempDir(), t.TempDir()
	must(0, must(NewAuthority()).Enrol(dir, "a/1", "inside.example"))
	must(0, must(NewAuthority()).Enrol(public, "public", "outside.example"))
	must(0, os.Rename(filepath.Join(public, nodeFile), filepath.Join(dir, publicFile)))
	must(0, os.Rename(filepath.Join(public, nodeKeyFile), filepath.Join(dir, publicKeyFile)))
	keys := must(LoadKeys(dir, "a/1"))
	for host, trusted := range map[string]string{"inside.example": dir, "outside.example": public} {
		near, far := net.Pipe()
		go tls.Server(far, keys.Clients).Handshake()
		config := must(Trust(trusted))
		config.ServerName = host
		near.SetDeadline(time.Now().Add(30 * time.Second))
		if err := errors.Join(tls.Client(near, config).Handshake(), near.Close()); err != nil {
			t.Errorf("%s: %v", host, err)
		}
	}
}

func TestTheKeysExpireWithTheFirstCertificateThatTheNodeServes(t *testing.T) {
	for _, soonest := range []string{"the operator's", "its intermediate", "the node's own"} {
		synctest.Test(t, func(t *testing.T) {
			dirs := map[string]string{}
			for _, name := range []string{soonest, "the operator's", "its intermediate", "the node's own"} {
				if dirs[name] == "" {
					dirs[name] = t.TempDir()
					must(0, must(NewAuthority()).Enrol(dirs[name], "a/1", "a.example"))
					time.Sleep(24 * time.Hour)
				}
			}
			want := must(LoadKeys(dirs[soonest], "a/1")).Expires
			read := func(name, file string) []byte { return must(os.ReadFile(filepath.Join(dirs[name], file))) }
			dir, chain := dirs["the node's own"], append(read("the operator's", nodeFile), read("its intermediate", nodeFile)...)
			must(0, os.WriteFile(filepath.Join(dir, publicFile), chain, 0o600))
			must(0, os.WriteFile(filepath.Join(dir, publicKeyFile), read("the operator's", nodeKeyFile), 0o600))
			if got := must(LoadKeys(dir, "a/1")).Expires; !got.Equal(want) {
				t.Errorf("%s ends at %v, and the keys at %v", soonest, want, got)
			}
		})
	}
}

func FuzzVerify(f *testing.F) {
	// Every process of the fuzzer must agree on the one genuine token, so it is made by hand.
	a := &Authority{signingKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	c := &claims{Grant: alice, ID: "id", Audience: []string{audience}, Expires: jwt.NewNumericDate(time.Unix(1<<33, 0)), IssuedMS: 1}
	genuine := must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, c).SignedString(a.signingKey))
	f.Add(genuine)
	v := a.Verifier()
	f.Fuzz(func(t *testing.T, token string) {
		if _, err := v.Verify(token); (err == nil) != (token == genuine) {
			t.Fatalf("%q: %v", token, err)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	a, g := must(NewAuthority()), alice
	g.Rate = 1 << 30
	v, token := a.Verifier(), issue(a, g, time.Hour)
	b.Run("signature", func(b *testing.B) {
		for b.Loop() {
			must(v.read(token))
		}
	})
	b.Run("remembered", func(b *testing.B) {
		for b.Loop() {
			must(v.Verify(token))
		}
	})
	b.Run("remembered and bounded", func(b *testing.B) {
		for b.Loop() {
			c := must(v.Verify(token))
			must(0, c.Enter())
			c.Leave()
		}
	})
}
