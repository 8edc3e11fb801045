package auth

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// SignOnKeyFile is in the authority's directory and in every node's, if the cluster has single sign-on.
const SignOnKeyFile = "sign-on.key"

// MaxSignOnLife bounds the credentials that nodes issue.
const MaxSignOnLife = 7 * 24 * time.Hour

// SignOnKey lets a node issue credentials to people whom the identity provider vouches for. It is the only signing key
// that is online. A [Verifier] takes from it only readers and editors, with the default bounds and a short life.
type SignOnKey struct{ private ed25519.PrivateKey }

// MakeSignOnKey writes a new key to dir, in place of any other.
func MakeSignOnKey(dir string) error {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	return writePrivateKey(dir, SignOnKeyFile, key)
}

// LoadSignOnKey reads what MakeSignOnKey wrote.
func LoadSignOnKey(dir string) (*SignOnKey, error) {
	key, err := readKey[ed25519.PrivateKey](dir, SignOnKeyFile, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return nil, err
	}
	return &SignOnKey{key}, nil
}

// TrustSignOn makes a verifier take the key's credentials too. Call it before the first Verify.
func (v *Verifier) TrustSignOn(k *SignOnKey) { v.signOnKey = k.private.Public().(ed25519.PublicKey) }

// Issue signs a credential for one login at the provider. Every node gives that login the same ID,
// so one revocation signs the person out of all sites, until they log in again.
// Any revocation of the name but the grant's After, and those before it, ends the credential.
func (k *SignOnKey) Issue(g Grant, login time.Time, life time.Duration) (token string, err error) {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %d", g.Name, login.UnixMilli()))
	c := &claims{
		Grant: g, ID: base32.StdEncoding.EncodeToString(digest[:])[:idLength], SignOn: true,
		Audience: jwt.ClaimStrings{audience}, Expires: jwt.NewNumericDate(login.Add(life)), IssuedMS: login.UnixMilli(),
		AfterMS: new(max(g.After.UnixMilli(), 0)),
	}
	if err := errors.Join(g.check(), c.checkSignOn()); err != nil {
		return "", err
	}
	c.packGroups()
	return c.sign(k.private)
}

// futureSlack is how far the provider's clock may be ahead of a node's.
const futureSlack = 5 * time.Minute

func (c *claims) checkSignOn() error {
	issued := time.UnixMilli(c.IssuedMS)
	switch {
	case c.Role != Reader && c.Role != Editor:
		return fmt.Errorf("single sign-on cannot give the role %s", c.Role)
	case c.Rate != 0 || c.Connections != 0 || c.Holds != 0 || c.HoldPercent != 0:
		return errors.New("single sign-on cannot change a credential's bounds")
	case time.Until(issued) > futureSlack:
		return errors.New("the login is in the future: check the clocks of this node and the provider")
	case c.Expires.Sub(issued) > MaxSignOnLife:
		return fmt.Errorf("single sign-on cannot give a credential for more than %v", MaxSignOnLife)
	}
	return nil
}
