package cluster

import "testing"

func TestANodeWithALoopbackAddressListensOnlyThere(t *testing.T) {
	for host, bound := range map[string]string{"127.0.0.1": "127.0.0.1", "127.0.0.2": "127.0.0.2", "[::1]": "[::1]", "localhost": "localhost", "10.0.0.5": "", "v.example": ""} {
		n := Node{Peer: host + ":7501", URL: "https://" + host + ":7401"}
		if err := n.complete(); err != nil || n.Listen != bound+":7401" || n.PeerListen != bound+":7501" {
			t.Errorf("at %s it listens on %s and %s: %v", host, n.Listen, n.PeerListen, err)
		}
	}
}
