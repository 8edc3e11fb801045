package wire

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCopiesInPiecesAreWhole(t *testing.T) {
	noise := make([]byte, 3*Piece+7)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for _, size := range []int{0, 1, Piece, Piece + 1, 2 * Piece, len(noise)} {
		b := noise[:size:size]
		if String(b) != string(b) || !bytes.Equal(Append(b, b), slices.Concat(b, b)) || !bytes.Equal(Append(nil, string(b)), b) {
			t.Errorf("%d bytes are not copied as they were", size)
		}
	}
}
