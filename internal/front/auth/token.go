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
	// IssuedMS is finer than "iat", so that a name can be revoked and given a new credential at once.
	IssuedMS int64 `json:"issued_ms"`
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
	c := &claims{g, rand.Text(), jwt.ClaimStrings{audience}, jwt.NewNumericDate(expires), time.Now().UnixMilli()}
	token, err = jwt.NewWithClaims(jwt.SigningMethodEdDSA, c).SignedString(a.signingKey)
	if len(token) > maxToken {
		return "", "", fmt.Errorf("%d scopes make too long a credential: use a prefix", len(g.Docs))
	}
	return token, c.ID, err
}

var parser = jwt.NewParser(
	jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}),
	jwt.WithAudience(audience), jwt.WithExpirationRequired(), jwt.WithStrictDecoding(),
)

// parse accepts only one spelling of a credential, or each spelling would get its own bounds.
func parse(token string, key ed25519.PublicKey) (*claims, error) {
	if len(token) > maxToken || strings.ContainsAny(token, "\r\n") { // base64 skips line breaks
		return nil, jwt.ErrTokenMalformed
	}
	c := new(claims)
	if _, err := parser.ParseWithClaims(token, c, func(*jwt.Token) (any, error) { return key, nil }); err != nil {
		return nil, err
	}
	if c.ID == "" {
		return nil, errors.New("it has no ID")
	}
	return c, c.check()
}
