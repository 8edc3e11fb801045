package writing

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/picture"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
	"quillmesh.dev/quillmesh/internal/problem"
)

// scrubber has a sieve for each part that is rewritten, and then finds out which other parts those name.
type scrubber struct {
	wordfile.File
	sieves       map[string]*sieve // by the part's name, in lower case
	hiddenStyles map[string]bool
	tableStyles  map[string]bool
	notes        map[[2]string]bool
	err          error
}

func newScrubber(f wordfile.File, doc *read.Document) *scrubber {
	s := &scrubber{File: f, sieves: map[string]*sieve{}, notes: map[[2]string]bool{}, tableStyles: map[string]bool{}}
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
		visit = func(s *sieve) { s.only(wordfile.Settings) }
	case "styles", "numbering":
		visit = (*sieve).copyRest
	case "footnotes", "endnotes":
		note := [2]string{n.Name, n.Attr("id")}
		if !IsSeparator(n) && !s.notes[note] {
			return ""
		}
		if isUndecided(n) {
			s.err = cmp.Or(s.err, undecidedNote(n))
		}
	}
	return s.sift(r.Target, n.Raw, prefix, visit)
}

func IsSeparator(note *ooxml.Node) bool {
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
	err := s.Each(s.Part("styles"), func(n *ooxml.Node) {
		if n.Attr("type") != "table" {
			return
		}
		id := strings.Clone(n.Attr("styleId"))
		basedOn[id] = strings.Clone(n.Val("basedOn"))
		if n.Says("default") && s.tableStyles[""] {
			s.tableStyles[id] = true
		}
		hidesAll[id] = markup.ReadMappings(n.Child("rPr"), markup.RunMappings)["hidden"]
		for part := range n.Children() {
			hidesPart[id] = hidesPart[id] || part.Name == "tblStylePr" && markup.ReadMappings(part.Child("rPr"), markup.RunMappings)["hidden"] == "true"
		}
	})
	for _, id := range slices.Sorted(maps.Keys(s.tableStyles)) {
		nearest := "" // A style overrules those on which it is based.
		for depth := 0; id != "" && depth < wordfile.LongestAncestry; id, depth = basedOn[id], depth+1 {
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
		return r.Type == "officeDocument" && r.Target == s.MainPart
	case wordfile.EmbeddedFiles[r.Type]:
		return false
	case sieve == nil:
		return true
	}
	return sieve.named[r.ID] || part == s.MainPart && wordfile.UnnamedParts[r.Type]
}

func writeWithoutData(out *ooxml.Copy, charts []string) {
	for _, chart := range charts {
		out.Change(chart, "", ooxml.Change{Bare: true, Child: withoutData})
		out.Change(ooxml.RelationshipsOf(chart), "", wordfile.Without(func(n *ooxml.Node) bool { return wordfile.EmbeddedFiles[ooxml.RelationshipOf(chart, n).Type] }, ""))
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

func nameDrawings(f wordfile.File, part string, named map[string]bool) error {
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
	s.err = cmp.Or(s.err, nameDrawings(s.File, s.MainPart, s.sieveOf(s.MainPart).named))
	for _, r := range s.Related {
		if !slices.Contains(wordfile.RewrittenParts, r.Type) || !s.Has(r.Target) || !s.keeps(s.MainPart, r) {
			continue
		}
		out.Change(r.Target, "", ooxml.Change{Bare: true, Child: func(n *ooxml.Node) string { return s.siftChild(r, n) }})
		s.err = cmp.Or(s.err, nameDrawings(s.File, r.Target, s.sieveOf(r.Target).named))
		s.writeRelationships(out, r.Target)
	}
	s.writeRelationships(out, "")
	parts, charts, err := s.Reachable(s.keeps)
	s.err = cmp.Or(s.err, err)
	writeWithoutData(out, charts)
	s.writePictures(out)
	kept := map[string]bool{strings.ToLower(markup.ContentTypes): true}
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
	_, _, err := s.Reachable(func(part string, r ooxml.Relationship) bool {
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
		out.Change(name, "", wordfile.Without(func(n *ooxml.Node) bool { return !s.keeps(part, ooxml.RelationshipOf(part, n)) }, ""))
	}
}
