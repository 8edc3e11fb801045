package review

import (
	"encoding/hex"
	"strconv"
	"strings"
)

// Act is what one of this package's own edits does to a suggestion or a comment. It is part of that edit's ID.
// IDs are remembered for ever, so they also say how a suggestion was decided, long after its pins are gone.
type Act string

const (
	// Each of these verdicts is logged at most once for a suggestion. Only Rejected may follow another, and only Outdated.
	Accepted Act = "accepted"
	Rejected Act = "rejected"
	Outdated Act = "outdated"

	AskedToAccept Act = "accept"
	AskedToReject Act = "reject"
	AskedToSettle Act = "settle"
	Resolved      Act = "resolved"
	// Amended changes or deletes a comment or a reply.
	Amended Act = "amended"
	// Titled gives the document a title, and has no subject.
	Titled Act = "titled"
	// Set changes another setting, which is its subject. Refused records why a change was not made. Neither is an edit of the text.
	Set     Act = "set"
	Refused Act = "refused"
	// Reverted records the suggestions that undo an author's work. Its subject is the request for that.
	Reverted Act = "reverted"
	// Negotiated records a turn, or a reply with its suggestions and comments. Its subject counts those of the document.
	Negotiated Act = "negotiated"
	// Converted brings a document's structure up to format 12. Its subject names the version that it converts.
	Converted Act = "converted"
	// Listed puts on the list To check what two edits that raced have cost each other. It has no subject.
	Listed Act = "listed"
	// Cleared removes a request that came too late, or the oldest outdated suggestions.
	Cleared Act = "cleared"
)

// separator is in no ID that a client may choose.
const separator = "\x1f"

// VerdictID is the ID of the edit that gives a verdict. It ends as the suggestion's does, so that counted IDs are still remembered as ranges.
func VerdictID(verdict Act, suggestion string) string {
	return string(verdict) + separator + suggestion
}

// UniqueID is for an act that several sites may log at once, each with its own content.
func UniqueID(act Act, subject string, nonce uint64) string {
	return string(act) + separator + subject + separator + strconv.FormatUint(nonce, 36)
}

// SettlementID is the ID of the suggestion that records a settlement, given the client's ID and a hash of its request.
// The client's own goes only to the decision that applies it, so a settlement that loses leaves that free.
func SettlementID(id, digest string) string {
	return id + separator + hex.EncodeToString([]byte(digest))
}

// ParseSettlementID undoes SettlementID. It is false of any other ID, and so of a settlement of format 8, which has the client's.
func ParseSettlementID(settlement string) (id, digest string, ok bool) {
	id, spelt, ok := strings.Cut(settlement, separator)
	bytes, _ := hex.DecodeString(spelt)
	return id, string(bytes), ok
}

// ImportID is the ID of the edit that creates a document from a file.
const ImportID = "import"

// The suggestions and comments that a revert or an import makes have one of these and a number as their IDs, after the revert's own.
const (
	RevertInfix           = "~"
	ImportedChangePrefix  = "word-change:"
	ImportedCommentPrefix = "word-comment:"
)

// MakerOf gives the ID of the edit that would make a suggestion or a comment under some ID, if any would.
// Once a document has that edit, no client may make another under it.
func MakerOf(id string) (maker string, found bool) {
	name := strings.TrimRight(id, "0123456789")
	if len(name) == len(id) || strings.Contains(id, separator) {
		return "", false
	}
	if revert, found := strings.CutSuffix(name, RevertInfix); found {
		return VerdictID(Reverted, revert), true
	}
	return ImportID, name == ImportedChangePrefix || name == ImportedCommentPrefix
}

func hasAct(id string) bool { return strings.Contains(id, separator) }

// ParseID gives the act of an edit, and the ID by which clients know its subject. A client's own edit has no act, and is its own subject.
func ParseID(id string) (act Act, subject string) {
	name, rest, found := strings.Cut(id, separator)
	if !found {
		return "", id
	}
	subject, _, _ = strings.Cut(rest, separator)
	return Act(name), subject
}
