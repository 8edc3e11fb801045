package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func get(h http.Handler, path string, header ...string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(http.MethodGet, path, nil)
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	return w
}

func TestBundleIsCurrent(t *testing.T) {
	sources := []string{"build.mjs", "package-lock.json"}
	err := fs.WalkDir(os.DirFS("."), "src", func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			sources = append(sources, path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	sum := sha256.New()
	for _, path := range slices.Sorted(slices.Values(sources)) {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintf(sum, "%s\n%s", path, content)
	}
	if string(embedded()["/sources.txt"].plain) != fmt.Sprintf("%x\n", sum.Sum(nil)) {
		t.Error(`web/dist was built from other sources: run "make generated" and commit the result`)
	}
}

func TestOnlyPagesAndAssetsAreServed(t *testing.T) {
	for path, want := range map[string]int{
		"/": 200, "/cluster": 200, "/d/lease-2.txt": 200, "/offline.js": 200, "/assets/licences.txt": 200,
		"/d/": 404, "/d/Lease": 404, "/d/a/b": 404, "/index.html": 404, "/assets/../sources.txt": 404, "/assets/": 404,
	} {
		if got := get(Handler(nil), path).Code; got != want {
			t.Errorf("%s: status %d, want %d", path, got, want)
		}
	}
}

func TestPolicyAdmitsOnlyTheCluster(t *testing.T) {
	t.Setenv("QUILLMESH_DEV_CONTROL", "http://127.0.0.1:7400")
	h := Handler(func() []string {
		return []string{"https://k1.example:8443/path", "https://x;script-src", "javascript:1", "https://*", ""}
	})
	page := get(h, "/")
	policy := page.Header().Get("Content-Security-Policy")
	if want := "connect-src 'self' http://127.0.0.1:7400 https://k1.example:8443;"; !strings.Contains(policy, want) {
		t.Errorf("policy %q lacks %q", policy, want)
	}
	if want := "script-src 'self'; style-src 'self';"; !strings.Contains(policy, want) {
		t.Errorf("policy %q lacks %q", policy, want)
	}
}

func TestAssetsAreCompressedAndCached(t *testing.T) {
	h := Handler(nil)
	script := regexp.MustCompile(`/assets/main-\w+\.js`).FindString(get(h, "/").Body.String())
	plain, packed := get(h, script, "Accept-Encoding", "br, gzip;q=0"), get(h, script, "Accept-Encoding", "br, gzip")
	unpacked, err := gzip.NewReader(packed.Body)
	if err != nil {
		t.Fatal(err)
	}
	if body, _ := io.ReadAll(unpacked); !bytes.Equal(body, plain.Body.Bytes()) {
		t.Error("the two encodings differ")
	}
	if got := plain.Header().Get("Cache-Control"); !strings.Contains(got, "immutable") {
		t.Errorf("Cache-Control is %q", got)
	}
	if got := get(h, script, "If-None-Match", plain.Header().Get("ETag")).Code; got != http.StatusNotModified {
		t.Errorf("revalidation: status %d", got)
	}
}
