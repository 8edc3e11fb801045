package policy

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Most records are safe at any time: a rule is made once and lifted for good, and a credential's ID is never used again.
// Two are not. A late lift would end a rule that has since been asked for again, and a late revocation of a name would
// end the credentials that followed a later one. So each may name the version that it saw, and is dropped if that has changed.

// Subject is something that has a version in the list.
type Subject struct{ doc, rule, name string }

// RuleSubject is a document's share or, for "", a wall. Each request to make it gives it a new version.
func RuleSubject(doc, id string) Subject { return Subject{doc: doc, rule: id} }

// NameSubject gets a new version with each revocation of the name.
func NameSubject(name string) Subject { return Subject{name: strings.ToLower(name)} }

// Fence keeps a change in its place, however late a copy of it arrives. Either part may be absent.
type Fence struct {
	Key     string   `json:"key,omitempty"`      // is the same in every copy
	IfMatch []string `json:"if_match,omitempty"` // the versions of its subject that it may follow
}

var errOvertaken = problem.New(problem.Changed, "this share, wall or name has been changed since you read it, so nothing was done: "+
	"read it again, and send a new request if you still want this")

// history is the requests that have given a subject its version.
type history struct {
	records map[string]digest // by the request's key, or by the record's own digest if it had none
	version uint64            // depends on the set of those, and not on their order
}

// noteVersion takes each record once. The caller holds the lock.
func (l *List) noteVersion(r record) {
	if r.subject == (Subject{}) || r.lifts {
		return
	}
	h := l.histories[r.subject]
	if h == nil {
		h = &history{records: map[string]digest{}}
		l.histories[r.subject] = h
	}
	request := r.fence.Key
	if request == "" {
		request = string(r.digest[:])
	}
	switch copied, known := l.records.find(h.records[request]); {
	case !known:
		hash := sha256.Sum256([]byte(request))
		h.records[request], h.version = r.digest, h.version^binary.BigEndian.Uint64(hash[:])
	case r.revocation != nil && copied.revocation != nil && r.revocation.At.After(copied.revocation.At):
		h.records[request] = r.digest // Each copy has its own date, and a new credential must name the latest.
	}
}

// Version is the same at all nodes that have the same records.
func (l *List) Version(s Subject) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.version(s)
}

func (l *List) version(s Subject) string {
	if h := l.histories[s]; h != nil {
		return strconv.FormatUint(h.version, 36)
	}
	return "0"
}

// earlierCopy finds the record that another copy of a request has added.
func (l *List) earlierCopy(r record) (earlier record, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if h := l.histories[r.subject]; h != nil && r.fence.Key != "" && !r.lifts {
		return l.records.find(h.records[r.fence.Key])
	}
	return record{}, false
}

func (l *List) checkVersion(r record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.records.has(r) && l.overtaken(r) {
		return errOvertaken
	}
	return nil
}

// overtaken reports whether a later change stands in a record's way. The caller holds the lock.
func (l *List) overtaken(r record) bool {
	if r.setting != nil {
		return l.settingOvertaken(r)
	}
	isShare := r.doc != "" && !r.lifts
	if isShare && l.access.Closed(r.doc, r.subject.rule) { // A wall that comes late only shuts out.
		return true
	}
	return len(r.fence.IfMatch) > 0 && !slices.Contains(r.fence.IfMatch, l.version(r.subject))
}
