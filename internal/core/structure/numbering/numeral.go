package numbering

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// Numeral writes a number in one of Word's formats. Those that it does not know are written in decimal.
func Numeral(n int, format string) string {
	switch {
	case format == "none" || format == "bullet":
		return ""
	case format == "decimalZero":
		return fmt.Sprintf("%02d", n)
	case n < 1 || n > 3999 || format == "decimal":
		return strconv.Itoa(n)
	}
	switch format {
	case "lowerLetter":
		return strings.Repeat(string(rune('a'+(n-1)%26)), (n-1)/26+1)
	case "upperLetter":
		return strings.ToUpper(Numeral(n, "lowerLetter"))
	case "upperRoman":
		return roman(n)
	case "lowerRoman":
		return strings.ToLower(roman(n))
	case "ordinal":
		return strconv.Itoa(n) + ordinalSuffix(n)
	case "cardinalText", "ordinalText":
		words := inWords(n, format == "ordinalText")
		return strings.ToUpper(words[:1]) + words[1:]
	}
	return cmp.Or(inScript(n, format), strconv.Itoa(n))
}

var romanLetters = strings.Fields("M CM D CD C XC L XL X IX V IV I")

func roman(n int) string {
	values := []int{1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1}
	var b strings.Builder
	for i, letters := range romanLetters {
		b.WriteString(strings.Repeat(letters, n/values[i]))
		n %= values[i]
	}
	return b.String()
}

func ordinalSuffix(n int) string {
	if n%10 > 3 || n%100/10 == 1 {
		return "th"
	}
	return []string{"th", "st", "nd", "rd"}[n%10]
}

var (
	cardinals = strings.Fields("zero one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen sixteen seventeen eighteen nineteen")
	ordinals  = strings.Fields("zeroth first second third fourth fifth sixth seventh eighth ninth tenth eleventh twelfth thirteenth fourteenth fifteenth sixteenth seventeenth eighteenth nineteenth")
	tens      = strings.Fields("- - twent thirt fort fift sixt sevent eight ninet")
)

// inWords writes numbers below 100 in English.
func inWords(n int, ordinal bool) string {
	switch {
	case n >= 100:
		return strconv.Itoa(n)
	case n < 20 && ordinal:
		return ordinals[n]
	case n < 20:
		return cardinals[n]
	case n%10 != 0:
		return tens[n/10] + "y-" + inWords(n%10, ordinal)
	case ordinal:
		return tens[n/10] + "ieth"
	}
	return tens[n/10] + "y"
}
