package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	audience = "quillmesh"
	// maxToken keeps a credential within what proxies allow in a header.
	maxToken = 7000
)

// claims is the content of a credential, which is a JWT signed with Ed25519.
type claims struct {
	Grant
	ID       string           `json:"jti"`
	Audience jwt.ClaimStrings `json:"aud"`
	Expires  *jwt.NumericDate `json:"exp"`
	// IssuedMS is finer than "iat", so that a name can be revoked and sign in again at once.
	IssuedMS int64 `json:"issued_ms"`
	// AfterMS is the grant's After, or 0. Earlier builds left it out.
	AfterMS *int64 `json:"after_ms,omitempty"`
	// SignOn says that the sign-on key signed it, and not the authority.
	SignOn bool `json:"sign_on,omitempty"`
	// GroupIDs are further groups, as packGroups writes them.
	GroupIDs []byte `json:"group_ids,omitempty"`
}

func (c *claims) GetExpirationTime() (*jwt.NumericDate, error) { return c.Expires, nil }
func (c *claims) GetIssuedAt() (*jwt.NumericDate, error)       { return nil, nil }
func (c *claims) GetNotBefore() (*jwt.NumericDate, error)      { return nil, nil }
func (c *claims) GetIssuer() (string, error)                   { return "", nil }
func (c *claims) GetSubject() (string, error)                  { return c.Name, nil }
func (c *claims) GetAudience() (jwt.ClaimStrings, error)       { return c.Audience, nil }

// Issue signs a credential, and returns it with the ID by which it can be revoked.
func (a *Authority) Issue(g Grant, expires time.Time) (token, id string, err error) {
	if err := g.check(); err != nil {
		return "", "", err
	}
	if len(g.Docs) == 0 {
		return "", "", fmt.Errorf(`name the documents that %s may use, or "*" for all`, g.Name)
	}
	c := &claims{Grant: g, ID: rand.Text(), Audience: jwt.ClaimStrings{audience}, Expires: jwt.NewNumericDate(expires), IssuedMS: time.Now().UnixMilli()}
	c.AfterMS = new(max(g.After.UnixMilli(), 0))
	token, err = c.sign(a.signingKey)
	if err != nil {
		return "", "", err
	}
	return token, c.ID, a.register(c)
}

func (c *claims) sign(key ed25519.PrivateKey) (string, error) {
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, c).SignedString(key)
	if len(token) > maxToken {
		return "", fmt.Errorf("%d scopes and %d groups make too long a credential: use a prefix, or fewer groups", len(c.Docs)+len(c.Reads), len(c.Groups)+len(c.GroupIDs)/uuidBytes)
	}
	return token, err
}

var parser = jwt.NewParser(
	jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}),
	jwt.WithAudience(audience), jwt.WithExpirationRequired(), jwt.WithStrictDecoding(),
)

// parse accepts only one spelling of a credential, or each spelling would get its own bounds.
func (v *Verifier) parse(token string) (*claims, error) {
	if len(token) > maxToken || strings.ContainsAny(token, "\r\n") { // base64 skips line breaks
		return nil, jwt.ErrTokenMalformed
	}
	c := new(claims)
	key := func(*jwt.Token) (any, error) {
		if c.SignOn {
			return v.signOnKey, nil // The parser refuses a key that is empty.
		}
		return v.key, nil
	}
	if _, err := parser.ParseWithClaims(token, c, key); err != nil {
		return c, err
	}
	if c.ID == "" {
		return nil, errors.New("it has no ID")
	}
	if err := c.unpackGroups(); err != nil {
		return nil, err
	}
	if c.SignOn {
		return c, errors.Join(c.check(), c.checkSignOn())
	}
	return c, c.check()
}
