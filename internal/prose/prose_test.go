package prose

import (
	"bytes"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"
)

func TestTheContractHasItsClausesAndDoesNotRepeatItself(t *testing.T) {
	text := New(1).Contract(3_000_000)
	clauses := 0
	for line := range strings.Lines(text) {
		if line[0] == '#' {
			continue
		}
		clauses++
		if n := utf8.RuneCountInString(line); n != ClauseLength {
			t.Fatalf("%d characters in %q", n, line)
		}
	}
	encoder, _ := zstd.NewWriter(nil)
	packed := len(encoder.EncodeAll([]byte(text), nil))
	t.Logf("%d bytes, %d compressed", len(text), packed)
	if clauses != 3000 || packed < len(text)/4 {
		t.Errorf("%d clauses, which compress to %d bytes", clauses, packed)
	}
}

func TestWordsNeedNoEscaping(t *testing.T) {
	words := New(1).AppendWords(nil, 1<<20)
	if len(words) != 1<<20 || bytes.ContainsFunc(words, func(r rune) bool { return r < ' ' || r > '~' || r == '"' || r == '\\' }) {
		t.Errorf("%d bytes, or one that JSON must escape", len(words))
	}
}
