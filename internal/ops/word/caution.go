package word

// Caution is what a person should know of a reply before a turn is tracked against it. It never refuses one.
type Caution struct {
	Unmarked bool   `json:"unmarked,omitzero" jsonschema:"the reply lacks the turn's mark and has untracked changes, so it may be another deal's file"`
	Warning  string `json:"warning,omitzero" jsonschema:"for a person to read before the next turn is sent"`
}

const (
	warnOfUnmarked = "Their last answer does not have the mark of our turn, and has changes that are not tracked, so it may be the file of another deal. " +
		"The next turn shows them its words, even those that we reject. If it is the wrong file, receive the right one first."
	warnOfOurFile = "Their last answer is the very file that we sent, so it counts as their agreement to all of that, and the next turn tracks only later changes. " +
		"If they did not send it back, receive their real answer first."
)

func (s step) caution() Caution {
	switch {
	case s.IsOurFile:
		return Caution{Warning: warnOfOurFile}
	case s.IsUnmarked && (s.HasUntracked || s.Counts.Untracked > 0): // Before 0.4 only the count was recorded.
		return Caution{Unmarked: true, Warning: warnOfUnmarked}
	}
	return Caution{}
}
