package auth

import (
	"errors"
	"regexp"
	"strings"
	"time"
)

// Revocation ends the credential with an ID, or all that were issued to a Name until At.
// Upper and lower case count as the same, so that a slip cannot leave a credential working.
type Revocation struct {
	ID   string    `json:"id,omitempty"`
	Name string    `json:"name,omitempty"`
	At   time.Time `json:"at,omitzero"`
	// Until is set by signing out. By then the credential has expired, and the revocation can be forgotten.
	Until time.Time `json:"until,omitzero"`
}

const idLength = 26

// idPattern matches what [Authority.Issue] draws, in either case.
var idPattern = regexp.MustCompile(`^[A-Za-z2-7]{26}$`)

// Check refuses a revocation that no credential could ever match.
func (r Revocation) Check() error {
	switch {
	case (r.ID == "") == (r.Name == ""):
		return errors.New("give either the id of one credential, or a name")
	case r.Name != "":
		return CheckName(r.Name)
	case !idPattern.MatchString(r.ID):
		return errors.New(`that is not a credential's id: give the 26 letters and digits that "quillmesh credential" printed, or revoke by name`)
	}
	return nil
}

// revoked is keyed in lower case.
type revoked struct {
	ids   map[string]bool
	names map[string]time.Time
}

func newRevoked(all ...Revocation) *revoked {
	set := &revoked{map[string]bool{}, map[string]time.Time{}}
	for _, r := range all {
		if r.ID != "" {
			set.ids[strings.ToLower(r.ID)] = true
		}
		name := strings.ToLower(r.Name)
		if name != "" && r.At.After(set.names[name]) {
			set.names[name] = r.At
		}
	}
	return set
}

func (set *revoked) has(c *Credential) bool {
	until, named := set.names[c.lowerName]
	return set.ids[c.lowerID] || named && !c.existedBy.After(until)
}

// SetRevocations replaces the whole list.
func (v *Verifier) SetRevocations(all []Revocation) {
	set := newRevoked(all...)
	v.revoked.Store(set)
	for _, known := range v.known.Range {
		if c := known.(*Credential); set.has(c) {
			c.end()
		}
	}
}

// HasSeen reports whether this verifier has been shown a credential that r revokes. It forgets expired ones.
func (v *Verifier) HasSeen(r Revocation) bool {
	set := newRevoked(r)
	for _, c := range v.known.Range {
		if set.has(c.(*Credential)) {
			return true
		}
	}
	return false
}
