package objectstest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"quillmesh.dev/quillmesh/internal/lab"
)

// claimPorts gives ports that no other test, and no outgoing connection, will take. SeaweedFS leaves a socket for some of them behind.
func claimPorts(t testing.TB, count int) []int {
	ports, release, err := lab.ClaimPorts(count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, port := range ports {
			sockets, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-*-grpc-%d.sock", port))
			for _, socket := range sockets {
				os.Remove(socket)
			}
		}
		release()
	})
	return ports
}
