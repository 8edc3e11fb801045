package story

import (
	"maps"
	"slices"
	"strings"
	"unicode"
)

// A symbol font draws other characters than those that a file names. Each table begins at the code 0x20, with 16 to a row.
// It has ¿ where a glyph has no meaning of its own, or one that we do not know. Where Unicode has several weights of one shape, it has the common one.
var symbolFonts = map[string][]rune{
	"symbol": []rune(` !∀#∃%&∋()∗+,−./` + `0123456789:;<=>?` + `≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟ` + `ΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_` + `¿αβχδεφγηιϕκλμνο` + `πθρστυϖωξψζ{|}∼¿` +
		strings.Repeat("¿", 32) +
		`€ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓` + `°±″≥×∝∂•÷≠≡≈…¿¿↵` + `ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉` + `∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓` + `◊⟨®©™∑¿¿¿¿¿¿¿¿¿¿` + `¿⟩∫¿¿¿¿¿¿¿¿¿¿¿¿¿`),
	"wingdings": []rune(` ¿✂✁¿¿¿¿☎✆✉¿¿¿¿¿` + `¿¿¿¿¿¿⌛⌨¿¿¿¿¿¿✇✍` + `¿✌¿¿¿☜☞☝☟¿☺¿☹¿☠⚐` + `¿✈☼¿❄¿✞¿✠✡☪☯ॐ☸♈♉` + `♊♋♌♍♎♏♐♑♒♓¿¿●❍■□` + `¿❑❒⬧⧫◆❖⬥⌧¿⌘❀✿❝❞¿` +
		`⓪①②③④⑤⑥⑦⑧⑨⑩⓿❶❷❸❹` + `❺❻❼❽❾❿¿¿¿¿¿¿¿¿·•` + `▪○¿¿◉◎¿▪◻¿✦★✶✴✹✵` + strings.Repeat("¿", 32) +
		`¿¿¿¿¿⌫⌦¿➢¿¿¿¿¿¿←` + `→↑↓↖↗↙↘¿➔¿¿¿¿¿¿⇦` + `⇨⇧⇩⬄⇳⬁⬀⬃⬂¿¿✗✓☒☑¿`),
	"wingdings 2": []rune(" " + strings.Repeat("¿", 0x4f-0x21) + `✗` + `✓¿☑☒☒` + strings.Repeat("¿", 0xa3-0x55) + `☐`),
}

// otherSymbolFonts are those for which we have no table.
var otherSymbolFonts = map[string]bool{"wingdings 3": true, "webdings": true, "marlett": true, "mt extra": true, "zapfdingbats": true, "monotype sorts": true}

// IsPrivate is true of the codes by which Word names the glyphs of such a font.
func IsPrivate(r rune) bool { return 0xf000 <= r && r <= 0xf0ff }

var allSymbolFonts = slices.AppendSeq(slices.Collect(maps.Keys(symbolFonts)), maps.Keys(otherSymbolFonts))

// IsSymbolFont reports whether a font draws other characters than those that it is given.
func IsSymbolFont(font string) bool {
	return slices.ContainsFunc(allSymbolFonts, func(name string) bool { return len(name) == len(font) && strings.EqualFold(name, font) })
}

// FontForWords is the one that a run of ordinary words must name, in place of a symbol font. It is "" if its styles give it one.
func (s Styles) FontForWords(textStyle, paragraphStyle string) string {
	if !IsSymbolFont(s.Font(textStyle, paragraphStyle)) {
		return ""
	}
	for _, font := range []string{s.Font("", paragraphStyle), s.Font("", "")} {
		if font != "" && !IsSymbolFont(font) {
			return font
		}
	}
	return "Times New Roman" // Word's own, where a file names none.
}

// Symbol gives the character that a font draws for a code, or "" if we do not know it.
func Symbol(font string, r rune) string {
	font = strings.ToLower(font)
	table := symbolFonts[font]
	switch {
	case otherSymbolFonts[font]:
		return ""
	case table == nil && (!unicode.IsGraphic(r) || 0x80 <= r && r < 0xa0):
		return ""
	case table == nil || r > 0xff && !IsPrivate(r) && unicode.IsGraphic(r):
		return string(r)
	case r > 0xff && !IsPrivate(r):
		return ""
	}
	if i := int(r&0xff) - 0x20; 0 <= i && i < len(table) && table[i] != '¿' {
		return string(table[i])
	}
	return ""
}

// Drawn gives the characters that a font draws for some words. It leaves those that we do not know as they are.
func Drawn(font, words string) string {
	if !IsSymbolFont(font) {
		return words
	}
	return strings.Map(func(code rune) rune { return []rune(Symbol(font, code) + string(code))[0] }, words)
}

// IsTick is true of a bullet that says something of its paragraph.
func IsTick(bullet string) bool { return strings.ContainsAny(bullet, "☑☒✓✔✗✘") }
