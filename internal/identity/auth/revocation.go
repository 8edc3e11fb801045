package auth

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"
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

// RevocationSet indexes revocations. It only grows, and is safe for concurrent use. Its zero value is empty.
type RevocationSet struct {
	ids       sync.Map // all in lower case
	signedOut times
	names     times
}

// times can be read without a lock, as every request does.
type times struct {
	mu sync.Mutex
	of sync.Map
}

func (t *times) get(key string) (time.Time, bool) {
	found, _ := t.of.Load(key)
	at, ok := found.(time.Time)
	return at, ok
}

func (t *times) keep(key string, at time.Time, beats func(at, old time.Time) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if old, known := t.get(key); !known || beats(at, old) {
		t.of.Store(key, at)
	}
}

// NewRevocationSet indexes revocations.
func NewRevocationSet(all ...Revocation) *RevocationSet {
	set := new(RevocationSet)
	for _, r := range all {
		set.Add(r)
	}
	return set
}

// Add takes the same time however many the set has.
func (set *RevocationSet) Add(r Revocation) {
	if id := strings.ToLower(r.ID); id != "" && r.Until.IsZero() {
		set.ids.Store(id, true)
	} else if id != "" {
		set.signedOut.keep(id, r.At, time.Time.Before)
	}
	if r.Name != "" {
		set.names.keep(strings.ToLower(r.Name), r.At, time.Time.After)
	}
}

// Has reports whether the credential with an ID, which was issued to a name at some time, is revoked.
func (set *RevocationSet) Has(id, name string, issued time.Time) bool {
	return set.has(described(id, name, issued))
}

// described has all of a credential that a revocation bears on.
func described(id, name string, issued time.Time) *Credential {
	return &Credential{lowerID: strings.ToLower(id), lowerName: strings.ToLower(name), existedBy: issued}
}

// HasForActAt is Has, but takes no notice of a signing out that came after an act.
func (set *RevocationSet) HasForActAt(id, name string, issued, act time.Time) bool {
	c := described(id, name, issued)
	at, signedOut := set.signedOut.get(c.lowerID)
	return signedOut && at.Before(act) || set.shutsOut(c)
}

func (set *RevocationSet) has(c *Credential) bool {
	_, signedOut := set.signedOut.get(c.lowerID)
	return signedOut || set.shutsOut(c)
}

func (set *RevocationSet) shutsOut(c *Credential) bool {
	until, named := set.names.get(c.lowerName)
	_, byID := set.ids.Load(c.lowerID)
	return byID || named && !c.existedBy.After(until)
}

// mayHave reports whether a credential's name has been revoked, and its date is plainly wrong, so that it cannot show which came first.
// That is only asked of one that an earlier build issued.
func (set *RevocationSet) mayHave(c *Credential) bool {
	_, named := set.names.get(c.lowerName)
	return named && c.byClock && !c.SignOn && time.Now().Before(c.Issued)
}

// revocationSets are enforced together.
type revocationSets []*RevocationSet

func (sets revocationSets) has(c *Credential) bool {
	return sets.cover(c) || sets.lack(c)
}

func (sets revocationSets) cover(c *Credential) bool {
	return slices.ContainsFunc(sets, func(set *RevocationSet) bool { return set.has(c) })
}

// lack reports whether a credential's name has been revoked, and it claims to follow a later revocation than any of those.
// There may be no such one, so it cannot show that it came after them.
func (sets revocationSets) lack(c *Credential) bool {
	if c.After.IsZero() {
		return false
	}
	last := sets.last(c.lowerName)
	return !last.IsZero() && last.Before(c.After)
}

func (sets revocationSets) last(lowerName string) (last time.Time) {
	for _, set := range sets {
		if at, _ := set.names.get(lowerName); at.After(last) {
			last = at
		}
	}
	return last
}

func (sets revocationSets) mayHave(c *Credential) bool {
	return slices.ContainsFunc(sets, func(set *RevocationSet) bool { return set.mayHave(c) })
}

// SetRevocations replaces the sets that are enforced. Call it again when one has grown, to end the lives of those credentials.
func (v *Verifier) SetRevocations(all ...*RevocationSet) {
	sets := revocationSets(all)
	v.revoked.Store(&sets)
	for token, known := range v.known.Range {
		if c := known.(*Credential); sets.has(c) {
			c.end()
		} else if c.life.Err() != nil {
			v.known.Delete(token) // Its revocation was only proposed, so it needs a new life.
		}
	}
}

// LastRevocation returns the latest At among a name's revocations, or zero.
func (v *Verifier) LastRevocation(name string) time.Time {
	return v.revoked.Load().last(strings.ToLower(name))
}

// FormatAfter spells a revocation's At as "quillmesh credential --after" takes it.
func FormatAfter(at time.Time) string { return at.UTC().Format("2006-01-02T15:04:05.000Z") }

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
