package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"
)

//go:embed dist
var dist embed.FS

var contentTypes = map[string]string{
	".js":    "text/javascript; charset=utf-8",
	".css":   "text/css; charset=utf-8",
	".txt":   "text/plain; charset=utf-8",
	".svg":   "image/svg+xml",
	".woff2": "font/woff2",
}

// file is one built file, ready to send.
type file struct {
	contentType string
	hash        string
	plain       []byte
	gzipped     func() []byte // Compressed once, on first use. Nil for fonts, which already are.
}

// embedded lists the built files by their path under dist.
var embedded = sync.OnceValue(func() map[string]*file {
	files := map[string]*file{}
	err := fs.WalkDir(dist, "dist", func(name string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		plain, err := dist.ReadFile(name)
		files[strings.TrimPrefix(name, "dist")] = newFile(path.Ext(name), plain)
		return err
	})
	if err != nil {
		panic(err) // The files are part of the binary.
	}
	return files
})

func newFile(ext string, plain []byte) *file {
	f := &file{contentType: contentTypes[ext], hash: fmt.Sprintf("%.8x", sha256.Sum256(plain)), plain: plain}
	if ext != ".woff2" {
		f.gzipped = sync.OnceValue(func() []byte {
			var b bytes.Buffer
			z := gzip.NewWriter(&b)
			z.Write(plain)
			z.Close()
			return b.Bytes()
		})
	}
	return f
}

func (f *file) serve(w http.ResponseWriter, r *http.Request) {
	body, tag := f.plain, f.hash
	if f.gzipped != nil && acceptsGzip(r) {
		body, tag = f.gzipped(), tag+"-gzip"
		w.Header().Set("Content-Encoding", "gzip")
	}
	w.Header().Add("Vary", "Accept-Encoding")
	w.Header().Set("Content-Type", f.contentType)
	w.Header().Set("ETag", `"`+tag+`"`)
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
}

func acceptsGzip(r *http.Request) bool {
	for coding := range strings.SplitSeq(r.Header.Get("Accept-Encoding"), ",") {
		if name, weight, _ := strings.Cut(strings.TrimSpace(coding), ";"); name == "gzip" {
			return strings.Trim(weight, " q=0.") != "" || weight == ""
		}
	}
	return false
}
