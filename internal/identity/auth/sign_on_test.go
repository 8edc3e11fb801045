package auth

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func TestStolenSignOnKeyMakesOnlyReadersAndEditors(t *testing.T) {
	authority, _ := NewAuthority()
	dir := t.TempDir()
	MakeSignOnKey(dir)
	key, err := LoadSignOnKey(dir)
	if err != nil {
		t.Fatal(err)
	}
	verifier := authority.Verifier()
	verifier.TrustSignOn(key)
	forge := func(change func(*claims)) string {
		c := &claims{
			Grant: Grant{Name: "eve", Role: Editor, Docs: []string{"*"}}, ID: "X", SignOn: true,
			Audience: jwt.ClaimStrings{audience}, Expires: jwt.NewNumericDate(time.Now().Add(time.Hour)), IssuedMS: time.Now().UnixMilli(),
		}
		change(c)
		token, _ := c.sign(key.private)
		return token
	}
	editor := forge(func(*claims) {})
	if _, err := verifier.Verify(editor); err != nil {
		t.Fatal(err)
	}
	if _, err := authority.Verifier().Verify(editor); err == nil {
		t.Error("a cluster without single sign-on takes its credentials")
	}
	for what, change := range map[string]func(*claims){
		"an administrator":        func(c *claims) { c.Role = Administrator },
		"an agent":                func(c *claims) { c.Role = Agent },
		"one of the authority's":  func(c *claims) { c.SignOn = false },
		"one with no bounds":      func(c *claims) { c.Rate = 1 << 30 },
		"one for a year":          func(c *claims) { c.Expires = jwt.NewNumericDate(time.Now().Add(year)) },
		"one after a revocation":  func(c *claims) { c.IssuedMS += time.Hour.Milliseconds() },
		"one that signs as admin": func(c *claims) { c.RealName = "Root (admin)" },
	} {
		if _, err := verifier.Verify(forge(change)); err == nil {
			t.Errorf("the key made %s", what)
		}
	}
}

func TestAuthorityRegistersWhatItIssues(t *testing.T) {
	authority, _ := NewAuthority()
	dir := t.TempDir()
	authority.Save(dir)
	loaded, _ := LoadAuthority(dir)
	for _, a := range []*Authority{authority, loaded} {
		token, id, err := a.Issue(Grant{Name: "ann", Role: Reader, Docs: []string{"*"}}, time.Now().Add(time.Hour))
		register, _ := os.ReadFile(filepath.Join(dir, RegisterFile))
		if err != nil || !strings.Contains(string(register), id) || strings.Contains(string(register), token) {
			t.Errorf("after %s, %v, the register has %s", id, err, register)
		}
	}
}

func TestRevocationByNameEndsALoginStampedAhead(t *testing.T) {
	authority, _ := NewAuthority()
	dir := t.TempDir()
	MakeSignOnKey(dir)
	key, err := LoadSignOnKey(dir)
	if err != nil {
		t.Fatal(err)
	}
	verifier := authority.Verifier()
	verifier.TrustSignOn(key)
	// The provider's clock is 90 s ahead of the node's.
	token, err := key.Issue(Grant{Name: "leaver", Role: Editor, Docs: []string{"*"}}, time.Now().Add(90*time.Second), 12*time.Hour)
	if err == nil {
		_, err = verifier.Verify(token)
	}
	if err != nil {
		t.Fatal(err)
	}
	verifier.SetRevocations(NewRevocationSet(Revocation{Name: "leaver", At: time.Now().UTC()}))
	if _, err := verifier.Verify(token); err == nil {
		t.Error("a credential that was in use before its name was revoked still works")
	}
}

func TestASignOnOutlivesOnlyTheRevocationThatItFollows(t *testing.T) {
	authority, _ := NewAuthority()
	dir := t.TempDir()
	MakeSignOnKey(dir)
	key, err := LoadSignOnKey(dir)
	if err != nil {
		t.Fatal(err)
	}
	now := time.Now()
	first, second := Revocation{Name: "leaver", At: now.Add(-time.Hour)}, Revocation{Name: "leaver", At: now.Add(-time.Minute)}
	for _, c := range []struct {
		follows time.Time
		known   []Revocation
		works   bool
	}{
		{time.Time{}, nil, true},
		{time.Time{}, []Revocation{first}, false},
		{first.At, nil, true},
		{first.At, []Revocation{first}, true},
		{first.At, []Revocation{first, second}, false},
		{second.At, []Revocation{first}, false},
		{second.At, []Revocation{first, second}, true},
	} {
		// By the clocks the login came after both, and this node first sees the credential after both.
		token, _ := key.Issue(Grant{Name: "leaver", Role: Editor, Docs: []string{"*"}, After: c.follows}, now.Add(30*time.Second), time.Hour)
		verifier := authority.Verifier()
		verifier.TrustSignOn(key)
		verifier.SetRevocations(NewRevocationSet(c.known...))
		if _, err := verifier.Verify(token); (err == nil) != c.works {
			t.Errorf("one that follows %v, beside %v: %v", c.follows, c.known, err)
		}
	}
}
