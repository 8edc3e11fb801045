package webhook

import "testing"

func TestOnlyThisMachineIsReachedWithoutTLS(t *testing.T) {
	for address, allowed := range map[string]bool{
		"https://dms.example/hook": true, "http://127.0.0.1:80/hook": true, "http://[::1]/": true, "http://localhost/": true,
		"http://dms.example/hook": false, "http://localhost.example/": false, "ftp://127.0.0.1/": false, "dms.example/hook": false,
	} {
		if err := checkAddress(address); (err == nil) != allowed {
			t.Errorf("%s: %v", address, err)
		}
	}
}
