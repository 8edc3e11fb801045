package signon

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/problem"
)

// claimsOf gives a verified ID token's claims. A provider may keep a person's name and groups out of that, for its UserInfo endpoint.
func (s *Service) claimsOf(ctx context.Context, provider *oidc.Provider, token *oidc.IDToken, access *oauth2.Token) (claims map[string]any, err error) {
	if err := token.Claims(&claims); err != nil {
		return nil, badToken(err)
	}
	name, groups := s.config.NameClaim, s.config.GroupsClaim
	if claims[name] != nil && claims[groups] != nil || !isSafeURL(provider.UserInfoEndpoint()) {
		return claims, nil
	}
	var more map[string]any
	info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(access))
	if err == nil {
		err = info.Claims(&more)
	}
	if err != nil {
		return nil, down(err)
	}
	if info.Subject != token.Subject {
		return nil, badToken(errors.New("its UserInfo is of someone else"))
	}
	if claims[name] == nil { // Only the source of an address can vouch for it.
		claims[name], claims["email_verified"] = more[name], more["email_verified"]
	}
	for _, claim := range []string{groups, "name", sourcesClaim} {
		if claims[claim] == nil {
			claims[claim] = more[claim]
		}
	}
	return claims, nil
}

// sourcesClaim names the claims that are to be had elsewhere. Entra ID does that for over 200 groups, more than a credential holds.
const sourcesClaim = "_claim_names"

// issue turns a verified ID token, its claims, and the time when it was asked for, into a credential.
func (s *Service) issue(token *oidc.IDToken, claims map[string]any, asked time.Time, lastRevocation func(name string) time.Time) (string, error) {
	if party, named := claims["azp"]; (named || len(token.Audience) > 1) && party != s.config.ClientID {
		return "", badToken(errors.New("it was issued to another client"))
	}
	name, err := s.nameIn(claims)
	if err != nil {
		return "", badToken(err)
	}
	if elsewhere, _ := claims[sourcesClaim].(map[string]any); elsewhere[s.config.GroupsClaim] != nil && claims[s.config.GroupsClaim] == nil {
		return "", &Refusal{name, "has groups that the identity provider does not send, perhaps too many, so it must be set to send only those that Quillmesh uses"}
	}
	grant := s.config.grantFor(stringsIn(claims[s.config.GroupsClaim]))
	if grant.Role == "" {
		return "", &Refusal{name, "is in no group that may use Quillmesh"}
	}
	realName, _ := claims["name"].(string)
	grant.Name, grant.RealName = name, tidy(realName)

	login := token.IssuedAt
	if seconds, given := claims["auth_time"].(float64); given {
		login = time.Unix(int64(seconds), 0)
	}
	if last := lastRevocation(name); byOwnClock(login, token.IssuedAt, earliestOwnTime(asked)).After(last) {
		grant.After = last
	}
	credential, err := s.key.Issue(grant, login, s.config.Lifetime)
	if err != nil {
		return "", &Refusal{name, "cannot have a credential: " + err.Error()}
	}
	return credential, nil
}

// byOwnClock takes from the time of a login what the provider's clock is ahead, as the date of a token that it has just made shows.
func byOwnClock(login, tokenMade, now time.Time) time.Time {
	return login.Add(-max(tokenMade.Sub(now), 0))
}

// earliestOwnTime is the earliest that a token's date can be by this clock: it is in whole seconds, and the token was made after it was asked for.
// A provider that is slightly ahead looks like one that is right, so a login just after a revocation may have to be repeated with either.
func earliestOwnTime(asked time.Time) time.Time { return asked.Add(-time.Second) }

// loginDoubt is how much too early a login can be dated by whole seconds: its own date, and that of its token.
const loginDoubt = 2 * time.Second

// AwaitLaterLogins returns once a new login would be dated after a revocation, or the context has ended.
func AwaitLaterLogins(ctx context.Context, revoked time.Time) {
	select {
	case <-time.After(min(time.Until(revoked.Add(loginDoubt)), loginDoubt)):
	case <-ctx.Done():
	}
}

// Refusal is for a person whom the provider knows.
type Refusal struct{ Name, why string }

func (r *Refusal) Error() string { return r.Unwrap().Error() }

func (r *Refusal) Unwrap() error {
	return problem.New(problem.Forbidden, "%s %s: ask an administrator", r.Name, r.why)
}

// nameIn gives a digest for a name that cannot begin an edit's ID, such as "idp|123".
func (s *Service) nameIn(claims map[string]any) (string, error) {
	name, _ := claims[s.config.NameClaim].(string)
	switch {
	case name == "":
		return "", fmt.Errorf("it has no claim %q", s.config.NameClaim)
	case s.config.NameClaim == "email" && claims["email_verified"] != true:
		return "", errors.New("the provider has not verified the address")
	case auth.CheckName(name) != nil:
		digest := sha256.Sum256([]byte(name))
		return fmt.Sprintf("u-%x", digest[:12]), nil
	}
	return name, nil
}

func stringsIn(claim any) (all []string) {
	values, isList := claim.([]any)
	if !isList {
		values = []any{claim}
	}
	for _, value := range values {
		if s, _ := value.(string); s != "" {
			all = append(all, s)
		}
	}
	return all
}

// tidy makes a real name fit a credential, rather than turn its owner away.
func tidy(name string) string {
	var fits strings.Builder
	for _, r := range strings.Join(strings.FieldsFunc(name, unicode.IsSpace), " ") {
		if fits.Len()+len(string(r)) > auth.MaxRealName {
			break
		}
		if auth.FitsRealName(r) {
			fits.WriteRune(r)
		}
	}
	return fits.String()
}
