package record

import "time"

// Revocation is the revoking of one credential, and every later use of it.
type Revocation struct {
	Name string
	// UnderAttack says that the credential was sending costly edits to every site meanwhile.
	UnderAttack bool `json:",omitempty"`
	// Attempts are the administrator's, in order. Only the last can have succeeded.
	Attempts []Call
	// Tries were made with the credential in the seconds that followed, and Finally after the sites had converged.
	Tries, Finally []Call
}

// The ways in which a followed hold is freed.
const (
	ByAdministrator = "administrator"
	ByHolder        = "holder"
	ByRevocation    = "revocation"
)

// How long a healthy site may take to list a hold that was granted, and to drop one that was freed.
const (
	ListedWithin = time.Second
	FreedWithin  = 2 * time.Second
)

// Settling is how long after convergence the accounts may differ or tokens be held: enough for any hold to expire.
const Settling = 15 * time.Second

// FollowedHold is one hold, from its grant until after it was freed.
type FollowedHold struct {
	Holder, ID string
	Hold       *Hold
	FreedBy    string
	// Freeing has the attempts to free it, in order. Only the last can have succeeded.
	Freeing []Call
	// Again is a later request under the same ID, if there was one.
	Again *Hold `json:",omitempty"`
	Looks []Look
}

// Look is one node's list of holds, as far as it concerns one hold. Tokens is 0 if that was not listed.
type Look struct {
	Call
	Tokens int64
	Stale  bool `json:",omitempty"`
}
