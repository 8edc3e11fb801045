package listing

import "testing"

func TestEveryAnswerIsRight(t *testing.T) {
	states, err := Check(Rules{})
	if err != nil {
		t.Error(err)
	}
	t.Logf("%d states", states)
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, rules := range []Rules{
		{ApplyUnknown: true}, {AnswerUnknown: true}, {AnswerAhead: true}, {OldDonor: true}, {TakeUncommitted: true},
		{ReplaceRecord: true}, {ApplyTwice: true}, {SkipID: true}, {ForgetAhead: true},
	} {
		if _, err := Check(rules); err == nil {
			t.Errorf("every answer is right with %+v", rules)
		}
	}
}
