package signon

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// The flow itself is tested in a browser, against a real provider: see web/browser/sign-on.test.ts.

var firm = Config{Issuer: "https://id.example", ClientID: "quillmesh", Groups: []Group{
	{"staff", auth.Reader, []string{"*"}}, {"tax", auth.Editor, []string{"tax-*"}}, {"guests", auth.Editor, nil},
}}

func TestEachGroupsRoleKeepsToItsDocuments(t *testing.T) {
	both := firm.grantFor([]string{"staff", "tax", "chess"})
	if both.Role != auth.Editor || access.Scopes(both.Docs).Cover("lease") || !access.Scopes(both.Docs).Cover("tax-1") || !slices.Equal(both.Reads, []string{"*"}) || len(both.Groups) != 3 {
		t.Errorf("staff and tax: %+v", both)
	}
	if guest := firm.grantFor([]string{"guests"}); guest.Role != auth.Editor || access.Scopes(guest.Docs).Cover("lease") {
		t.Errorf("a guest: %+v", guest)
	}
	if stranger := firm.grantFor([]string{"chess"}); stranger.Role != "" {
		t.Errorf("a stranger: %+v", stranger)
	}
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	if err := firm.Check(); err != nil {
		t.Fatal(err)
	}
	for what, change := range map[string]func(*Config){
		"plain HTTP":     func(c *Config) { c.Issuer = "http://id.example" },
		"administrators": func(c *Config) { c.Groups = []Group{{Name: "it", Role: auth.Administrator}} },
		"a long life":    func(c *Config) { c.Lifetime = 2 * auth.MaxSignOnLife },
	} {
		changed := firm
		change(&changed)
		if changed.Check() == nil {
			t.Errorf("%s was accepted", what)
		}
	}
}

func TestNames(t *testing.T) {
	bySubject, byAddress := New(firm, "", nil), New(Config{NameClaim: "email"}, "", nil)
	a, _ := bySubject.nameIn(map[string]any{"sub": "idp|1"})
	b, _ := bySubject.nameIn(map[string]any{"sub": "idp|2"})
	if a == b || auth.CheckName(a) != nil {
		t.Errorf("two subjects are named %q and %q", a, b)
	}
	if name, err := byAddress.nameIn(map[string]any{"email": "boss@firm.example"}); err == nil {
		t.Errorf("an address that nobody verified gives the name %s", name)
	}
	for given, want := range map[string]string{"Åsa\n Berg": "Åsa Berg", "Eve (boss)\u202e": "Eve boss", strings.Repeat("é", 40): strings.Repeat("é", 30)} {
		if got := tidy(given); got != want {
			t.Errorf("%q became %q, want %q", given, got, want)
		}
	}
}

func TestALoginIsNeverDatedLaterThanItWas(t *testing.T) {
	now := time.Now()
	login := now.Add(-8 * time.Second)
	for _, ahead := range []time.Duration{-time.Minute, 0, 30 * time.Second} {
		if got, want := byOwnClock(login.Add(ahead), now.Add(ahead), now), login.Add(min(ahead, 0)); !got.Equal(want) {
			t.Errorf("with the provider %v ahead, it is dated %v too late", ahead, got.Sub(want))
		}
	}
}

// datesNoLoginLate tries logins and exchanges at every tenth of a second, with a provider that gives whole seconds.
func datesNoLoginLate(t *testing.T, ahead time.Duration) {
	const step = 100 * time.Millisecond
	stamp := func(at time.Time) time.Time { return at.Add(ahead).Truncate(time.Second) }
	for i := range time.Duration(100) {
		login := time.Unix(1e9, 0).Add(i / 10 * step)
		asked := login.Add(5*time.Second + i%10*step)
		made := stamp(asked.Add(step))
		if late := byOwnClock(stamp(login), made, earliestOwnTime(asked)).Sub(login); late > 0 {
			t.Fatalf("with the provider %v ahead, a login is dated %v too late", ahead, late)
		}
	}
}

func TestWholeSecondsAndASlowExchangeDateNoLoginLate(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Minute, 0, 1500 * time.Millisecond, 30 * time.Second} {
		datesNoLoginLate(t, ahead)
	}
}

func TestAProviderThatIsSlightlyAheadDatesNoLoginLate(t *testing.T) {
	for ahead := time.Duration(0); ahead < 1500*time.Millisecond; ahead += 50 * time.Millisecond {
		datesNoLoginLate(t, ahead)
	}
}
