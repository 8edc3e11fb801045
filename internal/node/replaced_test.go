package node

import "testing"

func TestAnAddressWithNoHostIsAnotherOnEachMachine(t *testing.T) {
	for address, want := range map[string]string{":7501": "oak:7501", "0.0.0.0:7501": "oak:7501", "[::]:7501": "oak:7501", "v1.example.com:7501": "v1.example.com:7501"} {
		if got := onMachine(address, "oak"); got != want {
			t.Errorf("%s is taken for %s", address, got)
		}
	}
}
