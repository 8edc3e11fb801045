package writing

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// The imported file is kept whole, so it still has the notes, pictures and links of text that has been deleted, and any internal comments.
// A pruner reads all that an export writes, and then leaves out whatever none of that refers to. It knows only XML, and nothing of how that was made.

var (
	// namedParts are the kinds that count only where some element names them. Others, such as the styles, count by being there.
	namedParts = markup.SetOf(`image hdphoto hyperlink chart chartEx diagramData diagramLayout diagramQuickStyle diagramColors diagramDrawing
		oleObject package control aFChunk subDocument audio video media model3d header footer`)
	// CommentCompanions say more about comments and their authors, or may picture them. Word does without them, so they stay behind if any comment does.
	CommentCompanions = markup.SetOf("commentsIds commentsExtensible people documenttasks thumbnail")
	// macros are in no export, since Word refuses a .docx that has them.
	macros = markup.SetOf("vbaProject keyMapCustomizations attachedToolbars")

	commentAnchors = markup.SetOf("commentRangeStart commentRangeEnd commentReference")
)

type pruner struct {
	wordfile.File
	keepsAll    bool            // it is for the firm's own copy
	withheld    map[string]bool // the IDs of comments
	*Discretion                 // nil unless the imported file has secrets of ours that do not say so themselves

	named    map[string]map[string]bool // for each part that it has read: whether each relationship has been named
	notes    map[[2]string]bool         // those that have been referred to, by kind and ID
	bindings map[reading.Binding]int    // how many controls of the body and the notes are bound to each value
	stale    map[string]bool            // the parts of the stores that hold words which the body no longer has
	lostNote bool                       // one has been left out
	err      error
}

func newPruner(f wordfile.File, withheld map[string]bool, keepsAll bool) *pruner {
	return &pruner{
		File: f, keepsAll: keepsAll, withheld: withheld,
		named: map[string]map[string]bool{}, notes: map[[2]string]bool{}, bindings: map[reading.Binding]int{}, stale: map[string]bool{},
	}
}

// begin says that all which is written of a part will pass through here.
func (p *pruner) begin(part string) (named map[string]bool) {
	if p.named[part] == nil {
		related, err := p.Relationships(part)
		p.named[part], p.err = map[string]bool{}, cmp.Or(p.err, err)
		for _, r := range related {
			p.named[part][r.ID] = false
		}
	}
	return p.named[part]
}

// pass returns what to write for some XML of a part, and notes what that refers to.
func (p *pruner) pass(part, xml string) string {
	if p.keepsAll && !strings.Contains(xml, "dataBinding") {
		return xml
	}
	if xml = p.withoutAnchors(xml); p.Discretion != nil {
		xml = p.Discreet(xml, part == p.MainPart)
	}
	named, mayName := p.begin(part), hasOtherPrefix(xml)
	if !mayName && !strings.Contains(xml, "Reference") && !strings.Contains(xml, "Binding") {
		return xml
	}
	for n := range ooxml.StartTags(xml) {
		switch name := n.Local(); {
		case name == "footnoteReference" || name == "endnoteReference":
			p.noteReference(strings.TrimSuffix(name, "Reference"), n)
		case name == "dataBinding":
			p.bindings[reading.BindingOf(n)]++
		case mayName:
			noteNames(named, n)
		}
	}
	return xml
}

// hasOtherPrefix is false of XML that has only Word's own, as most paragraphs do.
func hasOtherPrefix(xml string) bool {
	for i := strings.IndexByte(xml, ':'); i >= 0; i = strings.IndexByte(xml, ':') {
		before := xml[:i]
		if xml = xml[i+1:]; !strings.HasSuffix(before, "<w") && !strings.HasSuffix(before, "/w") && !strings.HasSuffix(before, " w") &&
			!strings.HasSuffix(before, " w14") && !strings.HasSuffix(before, " xml") && !strings.HasPrefix(xml, " ") {
			return true
		}
	}
	return false
}

func (p *pruner) noteReference(kind string, n *ooxml.Node) {
	p.notes[[2]string{strings.Clone(kind), strings.Clone(n.Attr("id"))}] = true
}

func (p *pruner) withoutAnchors(xml string) string {
	if len(p.withheld) == 0 || !strings.Contains(xml, "commentR") {
		return xml
	}
	var kept strings.Builder
	ooxml.Parse(xml).Walk(func(n *ooxml.Node) bool {
		if !commentAnchors[n.Local()] || !p.withheld[n.Attr("id")] {
			return true
		}
		before, after, _ := strings.Cut(xml, n.Raw)
		kept.WriteString(before)
		xml = after
		return false
	})
	return kept.String() + xml
}

// keeps reports whether one of a part's relationships goes out.
func (p *pruner) keeps(part string, r ooxml.Relationship) bool {
	isInk := r.Type == "customXml" && path.Base(path.Dir(r.Target)) == "ink"
	switch named, wasRead := p.named[part]; {
	case macros[r.Type], p.stale[r.Target], p.IsOurDraft() && !isInk && !p.isNeeded(part, r):
		return false
	case p.keepsAll || !wasRead:
		return true
	case namedParts[r.Type] || isInk:
		return named[r.ID]
	case r.Type == "thumbnail" && p.lostNote: // It may picture that note.
		return false
	case CommentCompanions[r.Type]:
		return len(p.withheld) == 0
	}
	return true
}

// finish is for after the main part and the comments. It prunes the others, and returns the names of those dropped, as the content types give them.
func (p *pruner) finish(out *ooxml.Copy) (dropped map[string]bool) {
	p.begin("")
	p.err = cmp.Or(p.err, eachSeparator(p.File, func(n *ooxml.Node) { p.noteReference(n.Name, n) }))
	for _, r := range p.Related {
		switch {
		case r.Type == "footnotes" || r.Type == "endnotes":
			p.writePart(out, r.Target, func(n *ooxml.Node) bool {
				p.lostNote = p.lostNote || p.isLeftOver(n)
				return p.isLeftOver(n)
			})
		case p.Discretion != nil && slices.Contains(wordfile.RewrittenParts, r.Type) && p.keeps(p.MainPart, r):
			p.writePart(out, r.Target, func(n *ooxml.Node) bool {
				return r.Type == "settings" && p.IsOurDraft() && !wordfile.Settings[n.Local()]
			})
		case (r.Type == "header" || r.Type == "footer") && p.keeps(p.MainPart, r):
			p.err = cmp.Or(p.err, out.Amend(r.Target, ooxml.Change{Child: func(n *ooxml.Node) string { return p.withoutAnchors(n.Raw) }}))
		}
	}
	p.pruneStores()
	p.writeRelationships(out)
	return p.dropUnreached(out)
}

func (p *pruner) writePart(out *ooxml.Copy, part string, drops func(*ooxml.Node) bool) {
	p.begin(part)
	change := ooxml.Change{Bare: p.IsOurDraft(), Child: func(n *ooxml.Node) string {
		if drops(n) {
			return ""
		}
		return p.pass(part, n.Raw)
	}}
	if change.Bare && p.Has(part) {
		out.Change(part, "", change)
	} else {
		p.err = cmp.Or(p.err, out.Amend(part, change))
	}
}

// isNeeded is false of the parts that tell who worked on a file, of those with words that it does not show, and of any that we do not know.
func (p *pruner) isNeeded(part string, r ooxml.Relationship) bool {
	switch _, wasRead := p.named[part]; {
	case part == "":
		return r.Type == "officeDocument" || r.Type == wordfile.CustomProperties
	case wordfile.EmbeddedFiles[r.Type]:
		return false
	case !wasRead: // An object goes out with all else that it is related to.
		return true
	}
	return namedParts[r.Type] || wordfile.UnnamedParts[r.Type] || r.Type == "comments" || r.Type == "commentsExtended"
}

// eachSeparator is for the notes that the settings name, which need not have a type.
func eachSeparator(f wordfile.File, visit func(*ooxml.Node)) error {
	return f.Each(f.Part("settings"), func(setting *ooxml.Node) {
		for n := range setting.Children() {
			if isNote(n) {
				visit(n)
			}
		}
	})
}

func isNote(n *ooxml.Node) bool { return n.Name == "footnote" || n.Name == "endnote" }

func (p *pruner) isLeftOver(n *ooxml.Node) bool {
	return !p.keepsAll && isNote(n) && !IsSeparator(n) && !p.notes[[2]string{n.Name, n.Attr("id")}]
}

// writeRelationships leaves the main part's to writeIndexes.
func (p *pruner) writeRelationships(out *ooxml.Copy) {
	for _, part := range slices.Sorted(maps.Keys(p.named)) {
		p.err = cmp.Or(p.err, nameDrawings(p.File, part, p.named[part]))
		if part != p.MainPart {
			goes := func(n *ooxml.Node) bool { return !p.keeps(part, ooxml.RelationshipOf(part, n)) }
			p.err = cmp.Or(p.err, out.Amend(ooxml.RelationshipsOf(part), wordfile.Without(goes, "")))
		}
	}
}

func (p *pruner) dropUnreached(out *ooxml.Copy) (dropped map[string]bool) {
	before, _, err := p.Reachable(func(string, ooxml.Relationship) bool { return true })
	after, charts, _ := p.Reachable(p.keeps) // It reads no part that the first did not.
	if p.IsOurDraft() {
		writeWithoutData(out, charts)
	}
	p.err, dropped = cmp.Or(p.err, err), map[string]bool{}
	for name := range p.Names() {
		if p.IsOurDraft() && !strings.HasSuffix(name, ".rels") && !strings.EqualFold(name, markup.ContentTypes) {
			before[name] = true
		}
	}
	for name := range before {
		if !after[name] {
			out.Drop(name)
			out.Drop(ooxml.RelationshipsOf(name))
			dropped["/"+name], dropped["/"+ooxml.RelationshipsOf(name)] = true, true
		}
	}
	return dropped
}
