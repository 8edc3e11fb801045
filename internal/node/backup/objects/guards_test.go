package objects

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFolderLeavesRoomOnItsDisk(t *testing.T) {
	defer func(real func(string) (vfs.DiskUsage, error)) { diskUsage = real }(diskUsage)
	diskUsage = func(string) (vfs.DiskUsage, error) {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 2<<30 + 10}, nil
	}
	f := folder(t.TempDir())
	if err := f.Put(t.Context(), "small", make([]byte, 10)); err != nil {
		t.Error(err)
	}
	if err := f.Put(t.Context(), "large", make([]byte, 11)); err == nil || !strings.Contains(err.Error(), "is full") {
		t.Errorf("got %v", err)
	}
	if err := f.Put(t.Context(), HorizonPrefix+"1", make([]byte, 11)); err != nil {
		t.Errorf("nothing can expire: %v", err)
	}
}

func TestABucketTalksOnlyToItsEndpoint(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("another server was called") }))
	defer other.Close()
	endpoint := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	defer endpoint.Close()
	store, err := Open(endpoint.URL+"/bucket", Keys{"access", "secret"})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := store.Get(t.Context(), "x"); err == nil {
		t.Error("a redirect passed for an object")
	}
	if _, err := (&http.Client{Transport: onlyTo{"localhost", newTransport()}}).Get(other.URL); err == nil {
		t.Error("a request went to a host that was not named")
	}
}

// Every node writes the horizon, and nothing can be restored while that is torn.
func TestNodesMayWriteOneObjectOfAFolderAtOnce(t *testing.T) {
	f := folder(t.TempDir())
	var nodes sync.WaitGroup
	for node := range 3 {
		nodes.Go(func() {
			for range 30 {
				err := f.Put(t.Context(), "horizon", []byte{byte(node)})
				if got, getErr := f.Get(t.Context(), "horizon"); err != nil || len(got) != 1 {
					t.Errorf("read %q back: %v, %v", got, err, getErr)
					return
				}
			}
		})
	}
	nodes.Wait()
}
