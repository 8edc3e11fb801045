package gateway

import (
	"strings"
	"testing"
)

func TestAProviderCannotBeGivenTwoURLsOrKeys(t *testing.T) {
	const one, other = "openai=https://one.example", "openai=https://other.example"
	if _, err := ParseProviders([]string{one, other}, nil, nil); err == nil || !strings.Contains(err.Error(), "--provider openai= is given twice") {
		t.Errorf("two URLs: %v", err)
	}
	if _, err := ParseProviders([]string{one}, []string{"openai=a", "openai=b"}, nil); err == nil || !strings.Contains(err.Error(), "twice") {
		t.Errorf("two keys: %v", err)
	}
	if providers, err := ParseProviders([]string{one, one, "anthropic=https://other.example"}, nil, nil); err != nil || len(providers) != 2 {
		t.Errorf("one of each, and a repeat: %v, %v", providers, err)
	}
}
