package story

import "testing"

func TestTheTablesOfSymbolFontsHaveEachCodeOnce(t *testing.T) {
	for font, last := range map[string]int{"symbol": 0xff, "wingdings": 0xff, "wingdings 2": 0xa3} {
		if codes := len(symbolFonts[font]); codes != last+1-0x20 {
			t.Errorf("%s has %d codes", font, codes)
		}
	}
}
