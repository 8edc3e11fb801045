package docx

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

func TestBugAnotherEditorsChangeToTheFillOfAShapeIsListed(t *testing.T) {
	known.Bug(t, "K1", "what is listed")
	file := func(editor, filled string) []byte {
		parts := partsOf(t, new(markedFile).assembled(t, para(plain("Not due"), `<w:r><w:pict><v:rect filled="`+filled+`"/></w:pict></w:r>`)))
		parts["_rels/.rels"] = relationships(relationship("a", "officeDocument", mainPart) + relationship("b", "extended-properties", "app.xml"))
		parts["app.xml"] = "<Properties><Application>" + editor + "</Application></Properties>"
		return zipOf(parts)
	}
	n := answered(t, file("One", "f"), file("Another", "t"))
	n.want("what is listed", len(n.changes()), 1)
}

func TestBugOurChangeOfFontGoesOutTracked(t *testing.T) {
	known.Bug(t, "K2", "whether it is tracked")
	n := theirDraft(t)
	n.operate(operation.Operation{Op: "format", To: len("Work"), Set: property.Look{"font": "Arial"}})
	n.want("whether it is tracked", strings.Contains(partsOf(t, n.send())[mainPart], "rPrChange"), true)
}

func TestBugAnotherDealsFileThatHasNoPropertiesIsRefused(t *testing.T) {
	known.Bug(t, "K5", "its refusal")
	n := theirDraft(t)
	n.send()
	n.want("its refusal", n.refusalOf(bodyFile(para(plain("Acme sells the mill for 80.")))), error(errNoReply))
}
