package reviews

import (
	"context"
	"errors"
	"testing"
)

func TestAVerdictIsNotGivenAgainWhileNobodyKnowsWhetherItsRecordWasGivenUp(t *testing.T) {
	if err := refuseRepeatedVerdict(false, context.DeadlineExceeded); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a question that got no answer gives %v", err)
	}
	if err := refuseRepeatedVerdict(true, nil); !errors.Is(err, errWordsChanged) {
		t.Errorf("a record that was given up gives %v", err)
	}
	if err := refuseRepeatedVerdict(false, nil); err != nil {
		t.Errorf("whole records give %v", err)
	}
}
