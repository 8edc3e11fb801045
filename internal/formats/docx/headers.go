package docx

import (
	"cmp"
	"iter"
	"path"
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A shownHeader is the header, or the footer, of some of a section's pages. Editors rename the parts, so this is what two files have in common.
type shownHeader struct {
	kind    string
	target  string // its part, if there is one
	isSpare bool   // the section names it, but may have no pages for it
	*part
}

// shownHeaders has perSection for each section. The last section is the one that no line ends.
func (f file) shownHeaders(lines []line, lastSection string) (shown []shownHeader) {
	isOn := func(holder *ooxml.Node, name string) bool {
		return readMappings(holder, []mapping{{"on", name, toggle}})["on"] == "true"
	}
	hasEven := false
	_ = f.Each(f.part("settings"), func(n *ooxml.Node) { hasEven = hasEven || isOn(ooxml.Parse(n.Raw), "evenAndOddHeaders") }) // Reading the file has checked it.
	targets := map[[2]string]string{}                                                                                          // A section has those of the one before, unless it names others.
	add := func(xml string) {
		sectPr := ooxml.Parse(xml).Child("sectPr")
		for n := range sectPr.Children() {
			if i := slices.IndexFunc(f.related, func(r ooxml.Relationship) bool { return n.Name == r.Type+"Reference" && r.ID == n.Attr("id") }); i >= 0 && f.Has(f.related[i].Target) {
				targets[[2]string{f.related[i].Type, cmp.Or(n.Attr("type"), "default")}] = f.related[i].Target
			}
		}
		for _, kind := range []string{vocab.Header, vocab.Footer} {
			for _, pages := range []string{"default", "first", "even"} {
				used := pages
				if pages == "first" && !isOn(sectPr, "titlePg") || pages == "even" && !hasEven {
					used = "default"
				}
				shown = append(shown, shownHeader{kind, targets[[2]string{kind, used}], false, &part{}}, shownHeader{kind, targets[[2]string{kind, pages}], true, &part{}})
			}
		}
	}
	for _, l := range lines {
		if l.section != "" && len(shown) < perSection*mostSections {
			add(l.section)
		}
	}
	add(lastSection)
	return shown
}

const perSection, mostSections = 12, 10_000

func (im *importer) readHeaders(lines []line, lastSection string) ([]shownHeader, error) {
	shown, parts := im.shownHeaders(lines, lastSection), map[string]*part{"": {}}
	for i, h := range shown {
		if parts[h.target] == nil {
			root, err := im.Whole(h.target)
			if err != nil {
				return nil, err
			}
			parts[h.target], _ = im.readPart(root)
		}
		shown[i].part = parts[h.target]
	}
	return shown, nil
}

// pairHeaders goes by the order of the sections. Those that one file has more are taken for the other's last.
func pairHeaders(ours, theirs []shownHeader) iter.Seq2[shownHeader, shownHeader] {
	at := func(all []shownHeader, i int) shownHeader { return all[min(i, len(all)-perSection+i%perSection)] }
	isShown := map[string]bool{"": true}
	for i, h := range theirs {
		if !at(ours, i).isSpare {
			isShown[h.wordsWith("")] = true
		}
	}
	return func(yield func(ours, theirs shownHeader) bool) {
		for i := range max(len(ours), len(theirs)) {
			// LibreOffice keeps none that no page shows. It writes none there, or else one that is shown.
			isDropped := at(ours, i).isSpare && (at(ours, i).target == "" || len(at(theirs, i).changes) == 0 && isShown[at(theirs, i).wordsWith("")])
			if !isDropped && !yield(at(ours, i), at(theirs, i)) {
				return
			}
		}
	}
}

var sectionStart = regexp.MustCompile(`<(\w+:)?sectPr[\s/>]`)

func (o *origin) lastSection() string {
	if start := sectionStart.FindStringIndex(o.epilogue); start != nil {
		return ooxml.Scan(o.epilogue[start[0]:], "w:").Next().Raw
	}
	return ""
}

// addedHeader names the part of a header, or a footer, that a reply has given a document which had none.
func (f file) addedHeader(kind string) string { return path.Join(path.Dir(f.main), kind+"Added.xml") }

// addHeaders makes those parts, without words, and has the first section show them.
func (f *file) addHeaders(s *sheet.Sheet, o *origin) (err error) {
	for _, id := range vocab.Headers(s) {
		kind, name := vocab.KindOf(s, id), s.Content(id).Get(vocab.TargetKey)
		if name != f.addedHeader(kind) || f.Has(name) {
			continue
		}
		part := addedPart{"rIdAdded" + kind, officeRelationship + kind, path.Base(name), wordType + kind + "+xml", ""}
		part.content = xmlHeader + strings.ReplaceAll("<w:#"+declareW+"><w:p></w:p></w:#>", "#", map[string]string{vocab.Header: "hdr", vocab.Footer: "ftr"}[kind])
		f.related, err = append(f.related, ooxml.Relationship{ID: part.id, Type: kind, Target: name}), cmp.Or(err, f.add(f.main, part))
		withReference := func(section string) string {
			n := ooxml.Scan(cmp.Or(section, "<w:sectPr"+declareW+"/>"), "w:").Next()
			reference := "<w:" + kind + "Reference" + declareW + ` xmlns:r="` + strings.TrimSuffix(officeRelationship, "/") + `" w:type="default" r:id="` + part.id + `"/>`
			return n.Open() + reference + elementsOf(n, nil).String() + n.Close()
		}
		if i, last := slices.IndexFunc(o.sources, func(s source) bool { return s.section != "" }), o.lastSection(); i >= 0 {
			o.sources[i].section = withReference(o.sources[i].section)
		} else {
			o.epilogue = strings.Replace(o.epilogue, last, withReference(last), 1)
		}
	}
	return err
}
