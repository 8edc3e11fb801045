package docx

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

func TestBugALabelInARareScriptIsDecimal(t *testing.T) {
	known.Bug(t, "K9", `the second label in \w+ is "2"`)
	for format, wanted := range map[string]string{"thaiCounting": "สอง", "vietnameseCounting": "hai"} {
		f := &markedFile{parts: map[string]string{}}
		f.relate("numbering", "numbering.xml", "<w:numbering"+declareW+`><w:abstractNum w:abstractNumId="0"><w:lvl w:ilvl="0"><w:start w:val="1"/><w:numFmt w:val="`+format+
			`"/><w:lvlText w:val="%1"/></w:lvl></w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="0"/></w:num></w:numbering>`)
		o := open(t, f.assembled(t, para(numbered, plain("Fees"))+para(numbered, plain("Law"))))
		if got := o.paragraph("Law").Label; got != wanted {
			t.Errorf("the second label in %s is %q, want %q", format, got, wanted)
		}
	}
}
