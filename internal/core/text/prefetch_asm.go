//go:build amd64 || arm64

package text

// fetch asks for the cache lines of b, which is not empty, and does not wait for them.
//
//go:noescape
func fetch(b []byte)
