package docx

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/formats/picture"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A clean export goes to the other side, who can unpack it. So it is made from lists of what may go out: here of the
// parts and the settings, and in sieve.go of the elements. Any other part goes out only if something that goes out names it.
var (
	// rewrittenParts are the kinds, besides the main one, that go through a sieve.
	rewrittenParts = []string{"header", "footer", "footnotes", "endnotes", "settings", "styles", "numbering"}
	// unnamedParts are the kinds that the main part uses without naming them.
	unnamedParts = setOf("footnotes endnotes settings styles numbering fontTable theme webSettings")
	// embeddedFiles are the kinds that hold more than they show, such as the workbook behind a chart.
	embeddedFiles = setOf("package oleObject")
	settings      = setOf(`zoom compat defaultTabStop defaultTableStyle evenAndOddHeaders mirrorMargins gutterAtTop footnotePr endnotePr mathPr
		characterSpacingControl noPunctuationKerning strictFirstAndLastChars autoHyphenation consecutiveHyphenLimit hyphenationZone doNotHyphenateCaps
		themeFontLang clrSchemeMapping decimalSymbol listSeparator embedTrueTypeFonts embedSystemFonts saveSubsetFonts displayBackgroundShape
		alignBordersAndEdges bordersDoNotSurroundHeader bordersDoNotSurroundFooter printTwoOnOne bookFoldPrinting bookFoldRevPrinting bookFoldPrintingSheets`)
)

// scrubber has a sieve for each part that is rewritten, and then finds out which other parts those name.
type scrubber struct {
	file
	sieves       map[string]*sieve // by the part's name, in lower case
	hiddenStyles map[string]bool
	tableStyles  map[string]bool
	notes        map[[2]string]bool
	err          error
}

func newScrubber(f file, doc *read.Document) *scrubber {
	s := &scrubber{file: f, sieves: map[string]*sieve{}, notes: map[[2]string]bool{}, tableStyles: map[string]bool{}}
	hides := map[string]bool{"": doc.Catalog.Hides("", "", "")}
	for _, style := range doc.Catalog.Styles().Styles {
		hides[style.ID] = style.Text["hidden"] == true
	}
	if slices.Contains(slices.Collect(maps.Values(hides)), true) {
		s.hiddenStyles = hides
	}
	return s
}

func (s *scrubber) sieveOf(part string) *sieve {
	key := strings.ToLower(part)
	if s.sieves[key] == nil {
		related, err := s.Relationships(part)
		s.err = cmp.Or(s.err, err)
		s.sieves[key] = &sieve{hiddenStyles: s.hiddenStyles, tableStyles: s.tableStyles, notes: s.notes, named: map[string]bool{}}
		for _, r := range related {
			s.sieves[key].named[r.ID] = false
		}
	}
	return s.sieves[key]
}

// sift returns what may go out of some whole elements of a part, in which Word's own have some prefix.
func (s *scrubber) sift(part, xml, prefix string, visit func(*sieve)) string {
	kept, err := s.sieveOf(part).sift(xml, prefix, visit)
	s.err = cmp.Or(s.err, err)
	return kept
}

// siftChild is for an element directly within the root of a part that is not the main one.
func (s *scrubber) siftChild(r ooxml.Relationship, n *ooxml.Node) string {
	visit, prefix := (*sieve).blocks, n.Prefix()
	if strings.Contains(n.Name, ":") {
		prefix = "w:"
	}
	switch r.Type {
	case "settings":
		visit = func(s *sieve) { s.only(settings) }
	case "styles", "numbering":
		visit = (*sieve).copyRest
	case "footnotes", "endnotes":
		note := [2]string{n.Name, n.Attr("id")}
		if !isSeparator(n) && !s.notes[note] {
			return ""
		}
		if isUndecided(n) {
			s.err = cmp.Or(s.err, undecidedNote(n))
		}
	}
	return s.sift(r.Target, n.Raw, prefix, visit)
}

func isSeparator(note *ooxml.Node) bool {
	return note.Attr("type") != "" && note.Attr("type") != "normal"
}

// isUndecided is true of a note whose words are all tracked insertions that nobody has been shown.
// An import of format 8 did not show those of a note that came with a tracked change.
func isUndecided(note *ooxml.Node) bool {
	s := story.Read(note, story.WithoutStyles)
	return strings.TrimSpace(s.Agreed()) == "" && strings.TrimSpace(s.Proposed()) != ""
}

func undecidedNote(note *ooxml.Node) error {
	return problem.New(problem.OutOfRange, "a clean export would have an empty %s, since its words (%.80q) are a tracked change that cannot be decided here: "+
		"remove the note, or export without clean=true and decide the change in Word", note.Name, strings.TrimSpace(story.Read(note, story.WithoutStyles).Proposed()))
}

// checkTableStyles refuses a table whose style hides text. The editor shows its words as any others, so they may neither go out nor stay behind unnoticed.
func (s *scrubber) checkTableStyles() error {
	if len(s.tableStyles) == 0 {
		return nil
	}
	basedOn, hidesAll, hidesPart := map[string]string{}, map[string]string{}, map[string]bool{}
	err := s.Each(s.part("styles"), func(n *ooxml.Node) {
		if n.Attr("type") != "table" {
			return
		}
		id := strings.Clone(n.Attr("styleId"))
		basedOn[id] = strings.Clone(n.Val("basedOn"))
		if n.Says("default") && s.tableStyles[""] {
			s.tableStyles[id] = true
		}
		hidesAll[id] = readMappings(n.Child("rPr"), runMappings)["hidden"]
		for part := range n.Children() {
			hidesPart[id] = hidesPart[id] || part.Name == "tblStylePr" && readMappings(part.Child("rPr"), runMappings)["hidden"] == "true"
		}
	})
	for _, id := range slices.Sorted(maps.Keys(s.tableStyles)) {
		nearest := "" // A style overrules those on which it is based.
		for depth := 0; id != "" && depth < longestAncestry; id, depth = basedOn[id], depth+1 {
			if nearest = cmp.Or(nearest, hidesAll[id]); nearest == "true" || hidesPart[id] {
				return problem.New(problem.OutOfRange, "a clean export would have a table whose style %.80q hides text: "+
					"delete the table, or export without clean=true and change the style in Word", id)
			}
		}
	}
	return err
}

// keeps reports whether one of a part's relationships goes out. An object goes out with all that it is related to, but for embedded files.
func (s *scrubber) keeps(part string, r ooxml.Relationship) bool {
	sieve := s.sieves[strings.ToLower(part)]
	switch {
	case part == "":
		return r.Type == "officeDocument" && r.Target == s.main
	case embeddedFiles[r.Type]:
		return false
	case sieve == nil:
		return true
	}
	return sieve.named[r.ID] || part == s.main && unnamedParts[r.Type]
}

// reachable returns the parts, in lower case, to which some chain of relationships that are kept leads.
// It also lists the charts among them that have a file of data.
func (f file) reachable(keeps func(part string, r ooxml.Relationship) bool) (reached map[string]bool, charts []string, err error) {
	reached = map[string]bool{}
	for queue := []ooxml.Relationship{{}}; len(queue) > 0; queue = queue[1:] {
		part := queue[0].Target
		related, failure := f.Relationships(part)
		err = cmp.Or(err, failure)
		if strings.HasPrefix(queue[0].Type, "chart") && slices.ContainsFunc(related, func(r ooxml.Relationship) bool { return embeddedFiles[r.Type] }) {
			charts = append(charts, part)
		}
		for _, r := range related {
			if name := strings.ToLower(r.Target); f.Has(name) && !reached[name] && keeps(part, r) {
				reached[name], queue = true, append(queue, r)
			}
		}
	}
	return reached, charts, err
}

func writeWithoutData(out *ooxml.Copy, charts []string) {
	for _, chart := range charts {
		out.Change(chart, "", ooxml.Change{Bare: true, Child: withoutData})
		out.Change(ooxml.RelationshipsOf(chart), "", without(func(n *ooxml.Node) bool { return embeddedFiles[ooxml.RelationshipOf(chart, n).Type] }, ""))
	}
}

// withoutData is for a child of a chart's root. The chart has its own copy of the figures that it shows.
func withoutData(child *ooxml.Node) string {
	xml := child.Raw
	child.Walk(func(n *ooxml.Node) bool {
		if n.Local() == "externalData" {
			xml = strings.Replace(xml, n.Raw, "", 1)
		}
		return len(xml) == len(child.Raw)
	})
	return xml
}

// drawingID is how a diagram's data names its drawing, by a relationship of the part that shows the diagram.
var drawingID = regexp.MustCompile(`relId="([^"]*)"`)

func (f file) nameDrawings(part string, named map[string]bool) error {
	related, err := f.Relationships(part)
	for _, r := range related {
		if r.Type != "diagramData" || !named[r.ID] {
			continue
		}
		err = cmp.Or(err, f.Each(r.Target, func(n *ooxml.Node) {
			if id := drawingID.FindStringSubmatch(n.Raw); id != nil {
				named[strings.Clone(id[1])] = true
			}
		}))
	}
	return err
}

// finish is for after the main part. It rewrites and drops the others, and returns the names of those dropped, as the content types give them.
func (s *scrubber) finish(out *ooxml.Copy) (dropped map[string]bool) {
	s.err = cmp.Or(s.err, s.nameDrawings(s.main, s.sieveOf(s.main).named))
	for _, r := range s.related {
		if !slices.Contains(rewrittenParts, r.Type) || !s.Has(r.Target) || !s.keeps(s.main, r) {
			continue
		}
		out.Change(r.Target, "", ooxml.Change{Bare: true, Child: func(n *ooxml.Node) string { return s.siftChild(r, n) }})
		s.err = cmp.Or(s.err, s.nameDrawings(r.Target, s.sieveOf(r.Target).named))
		s.writeRelationships(out, r.Target)
	}
	s.writeRelationships(out, "")
	parts, charts, err := s.reachable(s.keeps)
	s.err = cmp.Or(s.err, err)
	writeWithoutData(out, charts)
	s.writePictures(out)
	kept := map[string]bool{strings.ToLower(contentTypes): true}
	for name := range parts {
		kept[name], kept[ooxml.RelationshipsOf(name)] = true, true
	}
	dropped = map[string]bool{}
	for name := range s.Names() {
		if !kept[name] && name != ooxml.RelationshipsOf("") {
			out.Drop(name)
			dropped["/"+name] = true
		}
	}
	return dropped
}

// writePictures leaves behind what each says of itself.
func (s *scrubber) writePictures(out *ooxml.Copy) {
	_, _, err := s.reachable(func(part string, r ooxml.Relationship) bool {
		isKept := s.keeps(part, r)
		if isKept && r.Type == "image" {
			s.err = cmp.Or(s.err, out.AmendBytes(r.Target, picture.Bare))
		}
		return isKept
	})
	s.err = cmp.Or(s.err, err)
}

func (s *scrubber) writeRelationships(out *ooxml.Copy, part string) {
	if name := ooxml.RelationshipsOf(part); s.Has(name) {
		out.Change(name, "", without(func(n *ooxml.Node) bool { return !s.keeps(part, ooxml.RelationshipOf(part, n)) }, ""))
	}
}

// without drops some of the elements of a list of parts, and adds more.
func without(drop func(*ooxml.Node) bool, more string) ooxml.Change {
	return ooxml.Change{Bare: true, End: func() string { return more }, Child: func(n *ooxml.Node) string {
		if n.Name == "" || drop(n) {
			return ""
		}
		return n.Raw
	}}
}
