package signon

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// Config is the [sign_on] table of a cluster file.
type Config struct {
	Issuer   string `toml:"issuer"`
	ClientID string `toml:"client_id"`
	// Scopes are asked for besides "openid". By default, "profile".
	Scopes []string `toml:"scopes,omitempty"`
	// NameClaim holds the name that walls, shares and revocations use. People must be unable to change it. By default, "sub".
	NameClaim   string        `toml:"name_claim,omitempty"`
	GroupsClaim string        `toml:"groups_claim,omitempty"`
	Lifetime    time.Duration `toml:"lifetime,omitzero"`
	Groups      []Group       `toml:"group"`
}

// Group says what the members of one of the provider's groups may do.
type Group struct {
	Name string    `toml:"name"`
	Role auth.Role `toml:"role"`
	// Docs may be empty: its members then have only what is shared with them.
	Docs []string `toml:"docs,omitempty"`
}

const defaultLifetime = 12 * time.Hour

func (c Config) withDefaults() Config {
	c.NameClaim, c.GroupsClaim = cmp.Or(c.NameClaim, "sub"), cmp.Or(c.GroupsClaim, "groups")
	c.Lifetime = cmp.Or(c.Lifetime, defaultLifetime)
	if c.Scopes == nil {
		c.Scopes = []string{"profile"}
	}
	return c
}

// Check rejects settings with which nobody could sign in safely.
func (c Config) Check() error {
	c = c.withDefaults()
	switch {
	case !isSafeURL(c.Issuer):
		return fmt.Errorf("issuer = %q: want an https URL, or an http one on loopback", c.Issuer)
	case c.ClientID == "" || len(c.Groups) == 0:
		return errors.New("give client_id, and at least one [[sign_on.group]]")
	case c.Lifetime < time.Minute || c.Lifetime > auth.MaxSignOnLife:
		return fmt.Errorf("lifetime must be from 1m to %v", auth.MaxSignOnLife)
	}
	for _, g := range c.Groups {
		if g.Role != auth.Reader && g.Role != auth.Editor {
			return fmt.Errorf(`group %q: role must be reader or editor; others get a credential from "quillmesh credential"`, g.Name)
		}
		if err := errors.Join(auth.CheckGroups([]string{g.Name}), auth.CheckScopes(g.Docs)); err != nil {
			return err
		}
	}
	return nil
}

func isSafeURL(address string) bool {
	u, err := url.Parse(address)
	if err != nil {
		return false
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "https" || u.Scheme == "http" && (ip.IsLoopback() || u.Hostname() == "localhost")
}

// grantFor gives each group's role only over that group's documents. The role is empty if no group has one.
func (c Config) grantFor(groups []string) auth.Grant {
	scopes := map[auth.Role][]string{}
	for _, g := range c.Groups {
		if slices.Contains(groups, g.Name) {
			scopes[g.Role] = append(scopes[g.Role], g.Docs...)
		}
	}
	if docs, edits := scopes[auth.Editor]; edits {
		return auth.Grant{Role: auth.Editor, Docs: docs, Reads: scopes[auth.Reader], Groups: groups}
	}
	if docs, reads := scopes[auth.Reader]; reads {
		return auth.Grant{Role: auth.Reader, Docs: docs, Groups: groups}
	}
	return auth.Grant{}
}
