package docx

import (
	"fmt"
	"strings"
	"testing"
)

func TestLabelsAreInTheScriptThatWordUses(t *testing.T) {
	for format, wanted := range map[string]string{
		"chineseCounting": "二 十 十五 二十一", "japaneseCounting": "二 十 十五 二十一", "koreanCounting": "이 십 십오 이십일", "hebrew1": "ב י טו כא", "hebrew2": "ב י ס ש", "russianLower": "б к п х",
		"decimalFullWidth": "２ １０ １５ ２１", "aiueoFullWidth": "イ コ ソ ナ", "irohaFullWidth": "ロ ヌ ヨ ナ", "arabicAlpha": "ب ر ض ق", "ideographTraditional": "乙 癸 15 21", "decimalEnclosedCircle": "② ⑩ ⑮ 21",
		"thaiLetters": "ข ญ ฒ ธ", "arabicAbjad": "ب ي س ش", "ideographLegalTraditional": "貳 壹拾 壹拾伍 貳拾壹",
	} {
		f, body := &markedFile{parts: map[string]string{}}, ""
		f.relate("numbering", "numbering.xml", "<w:numbering"+declareW+`><w:abstractNum w:abstractNumId="0"><w:lvl w:ilvl="0"><w:start w:val="1"/><w:numFmt w:val="`+format+
			`"/><w:lvlText w:val="%1"/></w:lvl></w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num></w:numbering>`)
		for i := range 21 {
			body += para(numbered, plain(fmt.Sprintf("[%d]", i+1)))
		}
		o := open(t, f.assembled(t, body+para(plain("See clause 2."))))
		o.want("the labels in "+format, []string{o.paragraph("[2]").Label, o.paragraph("[10]").Label, o.paragraph("[15]").Label, o.paragraph("[21]").Label}, strings.Fields(wanted))
		if j := (judge{t, t.TempDir()}); *tools && !strings.HasPrefix(format, "decimal") && format != "arabicAbjad" { // LibreOffice has rules of its own for those.
			j.wantLabels(format, o, j.libreOffice(j.save(format, o.export(false))))
		}
		o.want("the typed references that are listed at first in "+format, len(o.Open(0).CitationsToCheck()), 0)
		o.replace("[1]\n", "")
		o.want("and after a renumbering in "+format, len(o.Open(0).CitationsToCheck()), 1)
	}
}

func TestAClauseThatAFieldNumbersByItsHeadingsHasALabel(t *testing.T) {
	for code, wanted := range map[string]string{"AUTONUM": "1. 1. 2. 1. 2.", `AUTONUM \* ROMAN \s :`: "I: I: II: I: II:", `AUTONUMLGL \e`: "1 1.1 1.2 1.2.1 2", "AUTONUMOUT": "I. A. B. 1. II."} {
		body, numbers := "", []string{`<w:fldSimple w:instr="` + code + `"/>`, field(code, "")}
		for i, outline := range []int{0, 1, 1, 9, 0} {
			body += para(fmt.Sprintf(`<w:pPr><w:outlineLvl w:val="%d"/></w:pPr>`, outline), numbers[i%2], plain(fmt.Sprint("Clause", i)))
		}
		o := open(t, bodyFile(body))
		o.want("the labels by "+code, o.allLabels()[:5], strings.Fields(wanted))
		o.want("the one that is shown", o.paragraph("Clause4").Label, strings.Fields(wanted)[4])
	}
}

func TestAClauseThatAFieldNumbersByAListHasALabel(t *testing.T) {
	for list, wanted := range map[string]string{"LegalDefault": "1. 2. 2.1. 2.2. 7.", "NumberDefault": "1) 2) a) b) 7)", "OutlineDefault": "I. II. A. B. VII."} {
		body := ""
		for _, switches := range []string{"", "", `\l 2`, `\l 2`, `\s 7`} {
			body += para(`<w:fldSimple w:instr="LISTNUM `+list+" "+switches+`"/>`, plain("Fees"))
		}
		o := open(t, bodyFile(body))
		o.want("the labels by "+list, o.allLabels()[:5], strings.Fields(wanted))
	}
}
