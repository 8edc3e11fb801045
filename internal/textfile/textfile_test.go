package textfile

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

func TestEveryWayOfSavingGivesTheSameTextOrNamesItself(t *testing.T) {
	clean := "1. Fees\n" + strings.Repeat("Zoë’s fee is\u00a0€5.\n", 1000)
	for _, c := range []struct {
		encoding.Encoding
		refusal string
	}{
		{unicode.UTF8, ""}, {unicode.UTF8BOM, ""},
		{unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), ""}, {unicode.UTF16(unicode.BigEndian, unicode.UseBOM), ""},
		{charmap.Windows1252, "Windows-1252"},
	} {
		for _, lineEnd := range []string{"\n", "\r\n", "\r"} {
			saved, err := c.NewEncoder().String(strings.ReplaceAll(clean, "\n", lineEnd))
			if err != nil {
				t.Fatal(err)
			}
			text, err := Decode("fees.txt", []byte(saved))
			if c.refusal == "" && string(text) != clean || c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)) {
				t.Errorf("%v with %q gives %.40q: %v", c.Encoding, lineEnd, text, err)
			}
		}
	}
	for saved, refusal := range map[string]string{"F\x00e\x00": "UTF-16", "\ufeffa\n\xe9 ": "line 2", "ab\xc3": "not UTF-8"} {
		if _, err := Decode("fees.txt", []byte(saved)); err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("%q: %v", saved, err)
		}
	}
	for _, short := range []string{"", "a", "é"} {
		if text, err := Decode("fees.txt", []byte(short)); string(text) != short || err != nil {
			t.Errorf("%q gives %q: %v", short, text, err)
		}
	}
}
