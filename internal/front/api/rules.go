package api

import (
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	maxName = 128
	// maxTokens is the largest number that every JSON reader holds exactly. Sums of many cannot overflow.
	maxTokens = 1<<53 - 1
	// maxOffset is beyond the end of any text. Added to itself, it is still an offset that one node can pass to another.
	maxOffset = 1 << 38
)

func checkName(of, name string) error {
	valid := name != "" && len(name) <= maxName
	for i := 0; valid && i < len(name); i++ {
		c := name[i]
		valid = 'a' <= c && c <= 'z' || '0' <= c && c <= '9' || i > 0 && (c == '.' || c == '_' || c == '-')
	}
	if !valid {
		return problem.New(problem.BadRequest, "a %s's name must match [a-z0-9][a-z0-9._-]{0,127}", of)
	}
	return nil
}

func checkID(id string) error {
	valid := id != "" && len(id) <= maxName
	for i := 0; valid && i < len(id); i++ {
		valid = ' ' <= id[i] && id[i] <= '~'
	}
	if !valid {
		return problem.New(problem.BadRequest, "id must be 1 to %d printable ASCII characters", maxName)
	}
	return nil
}

// checkPerson is for a name that others will be shown.
func checkPerson(field, name string) error {
	if len(name) > maxName || strings.ContainsFunc(name, unicode.IsControl) {
		return problem.New(problem.BadRequest, "%s must be at most %d bytes, with no control characters", field, maxName)
	}
	return nil
}

func checkTokens(field string, tokens, least int64) error {
	if tokens < least || tokens > maxTokens {
		return problem.New(problem.BadRequest, "%s must be from %d to %d", field, least, maxTokens)
	}
	return nil
}

// checkPatches leaves the patches as the node needs them: each starts where the last one's deletion
// ends, or later. An insert at the very start of a deletion does not overlap it, so there
// the deletion moves to the later patch, which means the same.
func checkPatches(patches []docs.Patch) error {
	if len(patches) == 0 {
		return problem.New(problem.BadRequest, "an edit needs at least one patch")
	}
	for i := range patches {
		p := &patches[i]
		if p.At < 0 || p.Delete < 0 {
			return problem.New(problem.BadRequest, "patch %d: at and delete must not be negative", i)
		}
		if i == 0 {
			continue
		}
		last := &patches[i-1]
		if p.At == last.At && p.Delete == 0 {
			p.Delete, last.Delete = last.Delete, 0
		}
		if p.At-last.At < last.Delete {
			return problem.New(problem.BadRequest, "patch %d starts before patch %d ends: sort patches by at, and do not let them overlap", i, i-1)
		}
	}
	if last := patches[len(patches)-1]; last.At > maxOffset || last.Delete > maxOffset {
		return problem.New(problem.OutOfRange, "the last patch reaches past the end of the text: count code points in the text at base")
	}
	return nil
}
