//go:build !amd64 && !arm64

package text

// fetch reads a byte of each cache line of b, which is not empty. Inlined, it would be optimized away.
//
//go:noinline
func fetch(b []byte) (sum byte) {
	for i := 0; i < len(b); i += 64 {
		sum += b[i]
	}
	return sum + b[len(b)-1]
}
