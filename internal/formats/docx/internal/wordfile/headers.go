package wordfile

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A ShownHeader is the header, or the footer, of some of a section's pages. Editors rename the parts, so this is what two files have in common.
type ShownHeader struct {
	Kind    string
	Target  string // its part, if there is one
	IsSpare bool   // the section names it, but may have no pages for it
	*Part
	Lines []Line // of the section
}

// ShownHeaders has PerSection for each section. The last section is the one that no line ends.
func (f File) ShownHeaders(lines []Line, lastSection string) (shown []ShownHeader) {
	isOn := func(holder *ooxml.Node, name string) bool {
		return markup.ReadMappings(holder, []markup.Mapping{{Key: "on", Element: name, Words: markup.Toggle}})["on"] == "true"
	}
	hasEven := false
	_ = f.Each(f.Part("settings"), func(n *ooxml.Node) { hasEven = hasEven || isOn(ooxml.Parse(n.Raw), "evenAndOddHeaders") }) // Reading the file has checked it.
	targets := map[[2]string]string{}                                                                                          // A section has those of the one before, unless it names others.
	add := func(xml string, lines []Line) {
		sectPr := ooxml.Parse(xml).Child("sectPr")
		for n := range sectPr.Children() {
			if i := slices.IndexFunc(f.Related, func(r ooxml.Relationship) bool { return n.Name == r.Type+"Reference" && r.ID == n.Attr("id") }); i >= 0 && f.Has(f.Related[i].Target) {
				targets[[2]string{f.Related[i].Type, cmp.Or(n.Attr("type"), "default")}] = f.Related[i].Target
			}
		}
		for _, kind := range []string{vocab.Header, vocab.Footer} {
			for _, pages := range []string{"default", "first", "even"} {
				used := pages
				if pages == "first" && !isOn(sectPr, "titlePg") || pages == "even" && !hasEven {
					used = "default"
				}
				shown = append(shown, ShownHeader{kind, targets[[2]string{kind, used}], false, &Part{}, lines}, ShownHeader{kind, targets[[2]string{kind, pages}], true, &Part{}, lines})
			}
		}
	}
	first := 0
	for i, l := range lines {
		if l.Section != "" && len(shown) < PerSection*mostSections {
			add(l.Section, lines[first:i+1])
			first = i + 1
		}
	}
	add(lastSection, lines[first:])
	return shown
}

func EmptyHeader(kind string) string {
	return markup.XMLHeader + strings.ReplaceAll("<w:#"+markup.DeclareW+"><w:p></w:p></w:#>", "#", map[string]string{vocab.Header: "hdr", vocab.Footer: "ftr"}[kind])
}

const PerSection, mostSections = 12, 10_000

// WithWords reads each part once.
func (f File) WithWords(shown []ShownHeader, read func(root *ooxml.Node) *Part) ([]ShownHeader, error) {
	parts := map[string]*Part{"": {}}
	for i, h := range shown {
		if parts[h.Target] == nil {
			root, err := f.Whole(h.Target)
			if err != nil {
				return nil, err
			}
			parts[h.Target] = read(root)
		}
		shown[i].Part = parts[h.Target]
	}
	return shown, nil
}

var sectionStart = regexp.MustCompile(`<(\w+:)?sectPr[\s/>]`)

func (o *Origin) LastSection() string {
	if start := sectionStart.FindStringIndex(o.Epilogue); start != nil {
		return ooxml.Scan(o.Epilogue[start[0]:], "w:").Next().Raw
	}
	return ""
}

// AddedHeader names the part of a header, or a footer, that a reply has given a document which had none.
func (f File) AddedHeader(kind string) string {
	return path.Join(path.Dir(f.MainPart), kind+"Added.xml")
}

// AddHeaders makes those parts, without words, and has the first section show them.
func (f *File) AddHeaders(s *sheet.Sheet, o *Origin) (err error) {
	for _, id := range vocab.Headers(s) {
		kind, name := vocab.KindOf(s, id), s.Content(id).Get(vocab.TargetKey)
		if name != f.AddedHeader(kind) || f.Has(name) {
			continue
		}
		part := AddedPart{"rIdAdded" + kind, markup.OfficeRelationship + kind, path.Base(name), markup.WordType + kind + "+xml", ""}
		part.Content = EmptyHeader(kind)
		f.Related, err = append(f.Related, ooxml.Relationship{ID: part.ID, Type: kind, Target: name}), cmp.Or(err, f.Add(f.MainPart, part))
		withReference := func(section string) string {
			n := ooxml.Scan(cmp.Or(section, "<w:sectPr"+markup.DeclareW+"/>"), "w:").Next()
			reference := "<w:" + kind + "Reference" + markup.DeclareW + ` xmlns:r="` + strings.TrimSuffix(markup.OfficeRelationship, "/") + `" w:type="default" r:id="` + part.ID + `"/>`
			return n.Open() + reference + markup.ElementsOf(n, nil).String() + n.Close()
		}
		if i, last := slices.IndexFunc(o.Sources, func(s Source) bool { return s.Section != "" }), o.LastSection(); i >= 0 {
			o.Sources[i].Section = withReference(o.Sources[i].Section)
		} else {
			o.Epilogue = strings.Replace(o.Epilogue, last, withReference(last), 1)
		}
	}
	return err
}
