package deals

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/prose"
)

// These write and read Word files by themselves, so that no mistake of the product's can cancel out.

const bodyPart = "word/document.xml"

// A paragraph is one of the other side's file.
type paragraph struct {
	clause  string
	values  values
	mark    string // moveFrom, moveTo or del, if all of it is tracked
	tracked [2]*rewording
}

func (p *paragraph) xml(id *int) string {
	by := func() string {
		*id++
		return fmt.Sprintf(`w:id="%d" w:author="Their Counsel" w:date="2027-01-05T10:00:00Z"`, *id)
	}
	wrap := func(mark, content string) string {
		if mark == "" {
			return content
		}
		return fmt.Sprintf("<w:%s %s>%s</w:%[1]s>", mark, by(), content)
	}
	run := func(mark, words string) string {
		tag := "t"
		if mark == "del" {
			tag = "delText"
		}
		return wrap(mark, fmt.Sprintf(`<w:r><w:%s xml:space="preserve">%s</w:%[1]s></w:r>`, tag, words))
	}
	if p.clause == signature {
		return "<w:p>" + run("", signature+".") + "</w:p>"
	}
	words, content, passed, end := wordsOf(p.clause, p.values), "", 0, ""
	line, _ := find(words, p.clause)
	for slot, w := range p.tracked {
		if at := line.slots[slot]; w != nil {
			content += run(p.mark, words[passed:at+w.from]) + wrap(p.mark, run("del", words[at+w.from:at+w.to])) + run("ins", w.typed)
			passed = at + w.to
		}
	}
	if p.mark != "" {
		end = fmt.Sprintf("<w:rPr><w:%s %s/></w:rPr>", p.mark, by())
	}
	return `<w:p><w:pPr><w:jc w:val="both"/>` + end + "</w:pPr>" + content + run(p.mark, words[passed:]) + "</w:p>"
}

func bodyOf(paragraphs []*paragraph) (body string) {
	id := 9000
	for _, p := range paragraphs {
		body += p.xml(&id)
	}
	return body
}

// firstDraft has the original clauses.
func firstDraft() []byte {
	var paragraphs []*paragraph
	for _, clause := range append(slices.Clone(original), signature) {
		paragraphs = append(paragraphs, &paragraph{clause: clause, values: firstValues})
	}
	const schemas = "http://schemas.openxmlformats.org/"
	return prose.Zip(map[string]string{
		"[Content_Types].xml": `<Types xmlns="` + schemas + `package/2006/content-types"><Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>` +
			`<Override PartName="/` + bodyPart + `" ContentType="application/vnd.openxmlformats-officedocument.wordprocessingml.document.main+xml"/></Types>`,
		"_rels/.rels": `<Relationships xmlns="` + schemas + `package/2006/relationships">` +
			`<Relationship Id="main" Type="` + schemas + `officeDocument/2006/relationships/officeDocument" Target="` + bodyPart + `"/></Relationships>`,
		bodyPart: `<w:document xmlns:w="` + schemas + `wordprocessingml/2006/main"><w:body>` + bodyOf(paragraphs) + `<w:sectPr/></w:body></w:document>`,
	})
}

func partsOf(file []byte) map[string]string {
	archive, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		panic(err)
	}
	parts := map[string]string{}
	for _, f := range archive.File {
		r, _ := f.Open()
		content, _ := io.ReadAll(r)
		parts[f.Name] = string(content)
	}
	return parts
}

var bodyPattern = regexp.MustCompile(`(?s)<w:body>.*(<w:sectPr)`)

func withBody(file []byte, body string) []byte {
	parts := partsOf(file)
	parts[bodyPart] = bodyPattern.ReplaceAllString(parts[bodyPart], "<w:body>"+body+"$1")
	return prose.Zip(parts)
}

var (
	struckParagraph = regexp.MustCompile(`<w:rPr><w:(del|moveFrom) [^>]*/>`)
	struckWords     = regexp.MustCompile(`(?s)<w:del [^>]*[^/]>.*?</w:del>|<w:moveFrom [^>]*[^/]>.*?</w:moveFrom>`)
	anyTag          = regexp.MustCompile(`<[^>]*>`)
)

// wordingOf is the text of a file's body with all its tracked changes accepted.
func wordingOf(file []byte) (text string) {
	_, body, _ := strings.Cut(partsOf(file)[bodyPart], "<w:body>")
	paragraphs := strings.Split(body, "</w:p>")
	for _, p := range paragraphs[:len(paragraphs)-1] {
		if text += anyTag.ReplaceAllString(struckWords.ReplaceAllString(p, ""), ""); !struckParagraph.MatchString(p) {
			text += "\n"
		}
	}
	return text
}

// theirEdit changes the file that they were sent, in which they have accepted our changes.
func (d *deal) theirEdit(s step) {
	index := func(name string) int {
		isThere := func(p *paragraph) bool { return p.clause == name && p.mark != "del" && p.mark != "moveFrom" }
		return slices.IndexFunc(d.theirs, isThere)
	}
	at, below := index(s.clause), index(s.before)
	if at < 0 {
		return
	}
	p := d.theirs[at]
	switch isUntouched := p.mark == "" && p.tracked == [2]*rewording{}; {
	case s.do == reword && p.tracked[s.slot] == nil && (p.mark == "" || !s.isUntracked):
		w := s.rewordingOf(p.values[s.slot])
		if d.meant.write(s, w.value); s.isUntracked {
			p.values[s.slot] = w.value
		} else {
			p.tracked[s.slot] = &w
		}
		return
	case s.do == move && isUntouched && below >= 0 && below != at && below != at+1:
		moved := *p
		if !s.isUntracked {
			moved.mark = "moveTo"
		}
		p.mark, d.theirs = "moveFrom", slices.Insert(d.theirs, below, &moved)
	case s.do == remove && isUntouched:
		p.mark, d.meant.isRemoved[s.clause] = "del", true
	default:
		return
	}
	if s.isUntracked {
		d.theirs = slices.DeleteFunc(d.theirs, func(other *paragraph) bool { return other == p })
	}
}
