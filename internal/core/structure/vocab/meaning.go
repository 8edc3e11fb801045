package vocab

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Two properties change what words mean, and flat text shows neither.
const (
	StrikeKey = "strike"
	ScriptKey = "script"
)

// MayChangeMeaning is false of a look that has neither. It does not decode the look, so every edit can afford to ask.
func MayChangeMeaning(look text.Look) bool {
	return strings.Contains(string(look), StrikeKey) || strings.Contains(string(look), ScriptKey)
}

// IsStruck reports whether words with a look are struck out.
func IsStruck(look text.Look) bool { return look.Get(StrikeKey) == "true" }

// IsRaised reports whether words with a look are raised or lowered.
func IsRaised(look text.Look) bool {
	script := look.Get(ScriptKey)
	return script != "" && script != "none"
}
