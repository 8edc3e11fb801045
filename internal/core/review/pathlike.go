package review

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/problem"
)

// ErrPathlikeID is what CheckNewID gives.
var ErrPathlikeID = problem.New(problem.BadRequest, `a new ID cannot be "." or "..", or have those or nothing before, between or after slashes, `+
	"since a proxy would take it for another path: use another ID")

// CheckNewID refuses an ID that a proxy would turn into another. An earlier release took such IDs, so recognise a retry first.
// The IDs that this package makes pass, since they may be about a stored ID.
func CheckNewID(id string) error {
	if IsPathlike(id) && !hasAct(id) {
		return ErrPathlikeID
	}
	return nil
}

// IsPathlike reports whether an ID has a step that IsLostInPath.
func IsPathlike(id string) bool {
	for step := range strings.SplitSeq(id, "/") {
		if IsLostInPath(step) {
			return id != ""
		}
	}
	return false
}

// IsLostInPath reports whether a proxy that decodes paths takes a step out.
func IsLostInPath(step string) bool { return step == "" || step == "." || step == ".." }
