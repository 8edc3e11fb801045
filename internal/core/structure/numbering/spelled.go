package numbering

import "strings"

// spelled writes a number below 100 in the words of a language, given its two figures.
var spelled = map[string]func(tens, ones int) string{
	"thaiCounting": func(tens, ones int) string {
		const from3 = " สาม สี่ ห้า หก เจ็ด แปด เก้า"
		if tens == 0 {
			return nthWord("หนึ่ง สอง"+from3, ones)
		}
		return nthWord("ยี่"+from3, tens-1) + "สิบ" + nthWord("เอ็ด สอง"+from3, ones)
	},
	"vietnameseCounting": func(tens, ones int) string {
		const alone, afterTens = "một hai ba bốn năm sáu bảy tám chín", " hai ba bốn lăm sáu bảy tám chín"
		switch tens {
		case 0:
			return nthWord(alone, ones)
		case 1:
			return strings.TrimSpace("mười " + nthWord("một"+afterTens, ones))
		}
		return strings.TrimSpace(nthWord(alone, tens) + " mươi " + nthWord("mốt"+afterTens, ones))
	},
	"koreanLegal": func(tens, ones int) string {
		return nthWord("열 스물 서른 마흔 쉰 예순 일흔 여든 아흔", tens) + nthWord("하나 둘 셋 넷 다섯 여섯 일곱 여덟 아홉", ones)
	},
	"hindiCounting": func(tens, ones int) string {
		return nthWord("एक दो तीन चार पाँच छः सात आठ नौ दस ग्यारह बारह तेरह चौदह पंद्रह सोलह सत्रह अठारह उन्नीस बीस", 10*tens+ones)
	},
}

// nthWord counts from 1, and is empty for any that a list lacks.
func nthWord(list string, n int) string {
	if words := strings.Fields(list); 0 < n && n <= len(words) {
		return words[n-1]
	}
	return ""
}
