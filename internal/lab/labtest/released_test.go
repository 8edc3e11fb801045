package labtest

import (
	"strings"
	"testing"
)

func TestACommitThatTheHistoryLacksIsAnError(t *testing.T) {
	if _, err := buildCommit(strings.Repeat("0", 40)); err == nil || !strings.Contains(err.Error(), "the whole history") {
		t.Errorf("the build gave %v", err)
	}
}
