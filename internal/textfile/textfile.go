// Package textfile reads the text files that people bring, however their editors and shells saved them.
package textfile

import (
	"bytes"
	"fmt"
	"os"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read is os.ReadFile followed by Decode.
func Read(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(path, content)
}

// Decode gives UTF-8 with no byte-order mark, whose lines end in \n. It takes UTF-8, and UTF-16 with its mark.
// Nothing in a file says which other encoding it has, so those are refused.
func Decode(name string, content []byte) ([]byte, error) {
	text, _, err := transform.Bytes(transform.Chain(unicode.BOMOverride(transform.Nop), encoding.UTF8Validator), content)
	if err != nil {
		return nil, fmt.Errorf("%s is not UTF-8 text, at line %d. It may be in an older encoding, such as Windows-1252: save it as UTF-8", name, 1+bytes.Count(text, []byte("\n")))
	}
	if bytes.IndexByte(text, 0) >= 0 {
		return nil, fmt.Errorf("%s has zero bytes, so it is not text, or is UTF-16 without a byte-order mark: save it as UTF-8", name)
	}
	return []byte(WithPlainLineEnds(string(text))), nil
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// WithPlainLineEnds ends every line in \n, as Decode does.
func WithPlainLineEnds(text string) string { return lineEnds.Replace(text) }
