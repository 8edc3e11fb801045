package redline

import "testing"

func TestAReplacementKeepsTheFormsThatItDoesNotChange(t *testing.T) {
	for _, c := range []struct{ found, quoted, new, want string }{
		{"Customer’s “Fee” of\u00a05", `Customer's "Fee" of 5`, `Customer's "Fee" of 6`, "Customer’s “Fee” of\u00a06"},
		{"the Customer’s fee", "the Customer's fee", "the Supplier's 'net' fee", "the Supplier’s 'net' fee"},
		{"a\r\nb\r\nc\vd", "a\nb\nc\nd", "a\nB\nc\nd", "a\r\nB\r\nc\vd"},
		{"a\r\nb\r\nc", "a\nb\nc", "a\nc", "a\r\nc"},
		{"a\nb’", "a\r\nb'", "A\r\nb'", "A\nb’"},
		{"it’s\u00a0so", "it’s so", "it's so", "it's\u00a0so"},
		{"it’s", "it's", "", ""},
	} {
		if got := KeepForms(c.found, c.quoted, c.new, 1000); got != c.want {
			t.Errorf("%q to %q, in %q, gives %q", c.quoted, c.new, c.found, got)
		}
	}
}
