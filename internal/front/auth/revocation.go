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

// RevocationSet is safe for concurrent use, since it never changes.
type RevocationSet struct {
	ids       map[string]bool // all in lower case
	signedOut map[string]time.Time
	names     map[string]time.Time
}

// NewRevocationSet indexes revocations.
func NewRevocationSet(all ...Revocation) *RevocationSet {
	set := &RevocationSet{map[string]bool{}, map[string]time.Time{}, map[string]time.Time{}}
	for _, r := range all {
		if id := strings.ToLower(r.ID); id != "" && r.Until.IsZero() {
			set.ids[id] = true
		} else if first, again := set.signedOut[id]; id != "" && (!again || r.At.Before(first)) {
			set.signedOut[id] = r.At
		}
		name := strings.ToLower(r.Name)
		if name != "" && r.At.After(set.names[name]) {
			set.names[name] = r.At
		}
	}
	return set
}

// Has reports whether the credential with an ID, which was issued to a name at some time, is revoked.
func (set *RevocationSet) Has(id, name string, issued time.Time) bool {
	return set.has(&Credential{lowerID: strings.ToLower(id), lowerName: strings.ToLower(name), existedBy: issued})
}

// HasForActAt is Has, but takes no notice of a signing out that came after an act.
func (set *RevocationSet) HasForActAt(id, name string, issued, act time.Time) bool {
	c := &Credential{lowerID: strings.ToLower(id), lowerName: strings.ToLower(name), existedBy: issued}
	at, signedOut := set.signedOut[c.lowerID]
	return signedOut && at.Before(act) || set.shutsOut(c)
}

func (set *RevocationSet) has(c *Credential) bool {
	_, signedOut := set.signedOut[c.lowerID]
	return signedOut || set.shutsOut(c)
}

func (set *RevocationSet) shutsOut(c *Credential) bool {
	until, named := set.names[c.lowerName]
	return set.ids[c.lowerID] || named && !c.existedBy.After(until)
}

// mayHave reports whether a credential's name has been revoked, and its date is plainly wrong, so that it cannot show which came first.
// One from single sign-on has been shown to the node that issued it, and so was revoked by its ID if need be.
func (set *RevocationSet) mayHave(c *Credential) bool {
	_, named := set.names[c.lowerName]
	return named && !c.SignOn && time.Now().Before(c.Issued)
}

// SetRevocations replaces the whole list.
func (v *Verifier) SetRevocations(all []Revocation) {
	set := NewRevocationSet(all...)
	v.revoked.Store(set)
	for token, known := range v.known.Range {
		if c := known.(*Credential); set.has(c) {
			c.end()
		} else if c.life.Err() != nil {
			v.known.Delete(token) // Its revocation was only proposed, so it needs a new life.
		}
	}
}

// HasSeen reports whether this verifier has been shown a credential that r revokes. It forgets expired ones.
func (v *Verifier) HasSeen(r Revocation) bool {
	set := NewRevocationSet(r)
	for _, c := range v.known.Range {
		if set.has(c.(*Credential)) {
			return true
		}
	}
	return false
}
