package numbering

import (
	"strconv"
	"strings"
)

var (
	// figures are those from 0 to 9.
	figures = map[string]string{
		"decimalFullWidth": "０１２３４５６７８９", "decimalFullWidth2": "０１２３４５６７８９", "thaiNumbers": "๐๑๒๓๔๕๖๗๘๙", "hindiNumbers": "०१२३४५६७८९",
		"ideographDigital": "〇一二三四五六七八九", "koreanDigital": "영일이삼사오육칠팔구",
		"japaneseDigitalTenThousand": "〇一二三四五六七八九", "taiwaneseDigital": "○一二三四五六七八九", "koreanDigital2": "零一二三四五六七八九",
	}
	// letters stand for the numbers from 1 on, as far as they last.
	letters = map[string]string{
		"russianLower": "абвгдежзиклмнопрстуфхцчшщ", "russianUpper": "АБВГДЕЖЗИКЛМНОПРСТУФХЦЧШЩ", "hebrew2": "אבגדהוזחטיכלמנסעפצקרשת", "arabicAlpha": "أبتثجحخدذرزسشصضطظعغفقكلمنهوي",
		"ganada": "가나다라마바사아자차카타파하", "chosung": "ㄱㄴㄷㄹㅁㅂㅅㅇㅈㅊㅋㅌㅍㅎ", "aiueoFullWidth": "アイウエオカキクケコサシスセソタチツテトナニヌネノハヒフヘホマミムメモヤユヨラリルレロワ",
		"irohaFullWidth": "イロハニホヘトチリヌルヲワカヨタレソツネナラムウヰノオクヤマケフコエテアサキユメミシヱヒモセス", "ideographTraditional": "甲乙丙丁戊己庚辛壬癸", "ideographZodiac": "子丑寅卯辰巳午未申酉戌亥",
		"decimalEnclosedCircle": "①②③④⑤⑥⑦⑧⑨⑩⑪⑫⑬⑭⑮⑯⑰⑱⑲⑳", "decimalEnclosedCircleChinese": "①②③④⑤⑥⑦⑧⑨⑩", "decimalEnclosedParen": "⑴⑵⑶⑷⑸⑹⑺⑻⑼⑽⑾⑿⒀⒁⒂⒃⒄⒅⒆⒇",
		"decimalEnclosedFullstop": "⒈⒉⒊⒋⒌⒍⒎⒏⒐⒑⒒⒓⒔⒕⒖⒗⒘⒙⒚⒛", "chicago": "*†‡§", "ideographEnclosedCircle": "㈠㈡㈢㈣㈤㈥㈦㈧㈨㈩",
		"thaiLetters": "กขคงจฉชซฌญฎฏฐฑฒณดตถทธนบปผฝพฟภมยรลวศษสหฬอฮ", "arabicAbjad": "أبجدهوزحطيكلمنسعفصقرشتثخذضظغ",
		"hindiVowels": "कखगघङचछजझञटठडढणतथदधन", "hindiConsonants": "अआइईउऊऋ", // Word has these two names the wrong way round.
		"aiueo": "ｱｲｳｴｵｶｷｸｹｺｻｼｽｾｿﾀﾁﾂﾃﾄﾅﾆﾇﾈﾉﾊﾋﾌﾍﾎﾏﾐﾑﾒﾓﾔﾕﾖﾗﾘﾙﾚﾛﾜ", "iroha": "ｲﾛﾊﾆﾎﾍﾄﾁﾘﾇﾙｦﾜｶﾖﾀﾚｿﾂﾈﾅﾗﾑｳ",
	}
	// counted have the words for 1 to 10, of which 21 is "two ten one".
	counted = map[string]string{
		"chineseCounting": ideographs, "chineseCountingThousand": ideographs, "taiwaneseCounting": ideographs, "taiwaneseCountingThousand": ideographs, "japaneseCounting": ideographs,
		"japaneseLegal": "壱弐参四伍六七八九拾", "koreanCounting": "일이삼사오육칠팔구십", "ideographLegalTraditional": "壹貳參肆伍陸柒捌玖拾", "chineseLegalSimplified": "壹贰叁肆伍陆柒捌玖拾",
	}
)

const ideographs = "一二三四五六七八九十"

// inScript writes a positive number in one of Word's formats for other scripts. It gives "" where we do not know how Word goes on.
func inScript(n int, format string) string {
	nth := func(all string, n int) string {
		if runes := []rune(all); 0 < n && n <= len(runes) {
			return string(runes[n-1])
		}
		return ""
	}
	switch words := counted[format]; {
	case figures[format] != "":
		return strings.Map(func(figure rune) rune { return []rune(figures[format])[figure-'0'] }, strconv.Itoa(n))
	case n >= 100:
		return ""
	case spelled[format] != nil:
		return spelled[format](n/10, n%10)
	case words != "" && (n < 10 || n < 20 && !strings.Contains(format, "Legal")): // Those write "one ten", so that nobody can put another figure before it.
		return nth(words, n/10*10) + nth(words, n%10)
	case words != "":
		return nth(words, n/10) + nth(words, 10) + nth(words, n%10)
	case format == "hebrew1" && (n == 15 || n == 16): // These are written as 9 and the rest.
		return "ט" + nth(letters["hebrew2"], n-9)
	case format == "hebrew1":
		return nth("יכלמנסעפצ", n/10) + nth(letters["hebrew2"], n%10)
	}
	return nth(letters[format], n)
}
