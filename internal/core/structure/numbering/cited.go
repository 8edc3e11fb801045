package numbering

import "strings"

// People cite a clause in one way, however its label is drawn: "2)", "2.0" and "Article 2 -" are all 2, and "b." under 1.1 is 1.1(b).

// IsItem is true of such as "(a)", "a." and "i)", which are cited after the number of the clause that holds them.
func (l Label) IsItem() bool {
	if l.List == nil {
		return false
	}
	own := &l.List.Levels[l.Level]
	return own.Format != "bullet" && strings.Count(own.Text, "%") == 1 && (own.Format == "lowerLetter" || own.Format == "lowerRoman" || strings.HasPrefix(own.Text, "("))
}

// Cited is the label's number with those above it in its list, and nothing else that the list draws. It is empty for a bullet.
func (l Label) Cited() (number string) {
	if !l.IsNumber() {
		return ""
	}
	l.latin = true
	for level := l.Level; level >= 0; level-- {
		numerals := make([]string, 0, len(l.numbers))
		own := l.List.Levels[level]
		highest := level
		for _, rest, found := strings.Cut(own.Text, "%"); found && rest != "" && len(numerals) <= level; _, rest, found = strings.Cut(rest, "%") {
			if shown := int(rest[0]) - '1'; 0 <= shown && shown <= level && own.Format != "bullet" {
				numerals, highest = append(numerals, l.numeral(shown)), min(highest, shown)
			}
		}
		switch isLower := own.Format == "lowerLetter" || own.Format == "lowerRoman"; {
		case len(numerals) == 0:
		case len(numerals) == 1 && (highest > 0 || isLower):
			number = "(" + numerals[0] + ")" + number
		case isLower:
			number = strings.Join(numerals[:len(numerals)-1], ".") + "(" + numerals[len(numerals)-1] + ")" + number
		default:
			number = strings.Join(numerals, ".") + number
		}
		level = highest
	}
	return number
}
