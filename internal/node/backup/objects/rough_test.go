package objects

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

// openStandIn gives a bucket whose requests are answered by a function, which is told their numbers from 1.
func openStandIn(t *testing.T, answer func(n int64, w http.ResponseWriter, r *http.Request)) Store {
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		answer(requests.Add(1), w, r)
	}))
	t.Cleanup(server.Close)
	store, err := Open(server.URL+"/bucket", Keys{"access", "secret"})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func TestOnlyTheStoresOwn404SaysThatAnObjectIsMissing(t *testing.T) {
	for body, isOwn := range map[string]bool{"404 page not found": false, "": false, "<html>Not Found</html>": false, "<Error><Code>NoSuchKey</Code></Error>": true} {
		store := openStandIn(t, func(_ int64, w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, body)
		})
		_, err := store.Get(t.Context(), "x")
		if deleted := store.Delete(t.Context(), "x"); err == nil || errors.Is(err, ErrMissing) != isOwn || (deleted == nil) != isOwn {
			t.Errorf("%q gives %v, and to a deletion %v", body, err, deleted)
		}
	}
}

func TestARequestOnASilentConnectionIsSentAgainBeforeItIsGivenUp(t *testing.T) {
	var givenUp atomic.Bool
	store := openStandIn(t, func(n int64, w http.ResponseWriter, r *http.Request) {
		if n == 1 {
			<-r.Context().Done()
			givenUp.Store(true)
		} else if givenUp.Load() {
			t.Error("the first copy had to time out")
		}
	})
	if err := store.Put(t.Context(), "x", []byte("x")); err != nil {
		t.Error(err)
	}
}

func TestAReadOutlastsABrokenAnswerAndABusyStore(t *testing.T) {
	store := openStandIn(t, func(n int64, w http.ResponseWriter, _ *http.Request) {
		switch w.Header().Set("Content-Length", "5"); {
		case n == 2:
			fmt.Fprint(w, "wh")
		case n > 2 && n < 7:
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, "later")
		default:
			fmt.Fprint(w, "whole")
		}
	})
	for range 2 {
		if got, err := store.Get(t.Context(), "x"); string(got) != "whole" || err != nil {
			t.Errorf("got %q, %v", got, err)
		}
	}
}

func TestWhatIsPutInAFolderIsAsOpenAsTheFolder(t *testing.T) {
	for top, file := range map[fs.FileMode]fs.FileMode{0o700: 0o600, 0o770: 0o640} {
		f := folder(t.TempDir())
		if err := errors.Join(os.Chmod(string(f), top), f.Put(t.Context(), "run/pieces/1", []byte("x"))); err != nil {
			t.Fatal(err)
		}
		for name, want := range map[string]fs.FileMode{"run": top, "run/pieces": top, "run/pieces/1": file} {
			if info, err := os.Stat(f.path(name)); err != nil || info.Mode().Perm() != want {
				t.Errorf("in a folder of mode %v, %s is %+v, %v", top, name, info, err)
			}
		}
	}
}
