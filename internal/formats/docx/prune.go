package docx

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// The imported file is kept whole, so it still has the notes, pictures and links of text that has been deleted, and any internal comments.
// A pruner reads all that an export writes, and then leaves out whatever none of that refers to. It knows only XML, and nothing of how that was made.

var (
	// namedParts are the kinds that count only where some element names them. Others, such as the styles, count by being there.
	namedParts = setOf(`image hdphoto hyperlink chart chartEx diagramData diagramLayout diagramQuickStyle diagramColors diagramDrawing
		oleObject package control aFChunk subDocument audio video media model3d header footer`)
	// commentCompanions say more about comments and their authors, or may picture them. Word does without them, so they stay behind if any comment does.
	commentCompanions = setOf("commentsIds commentsExtensible people documenttasks thumbnail")
	// macros are in no export, since Word refuses a .docx that has them.
	macros = setOf("vbaProject keyMapCustomizations attachedToolbars")

	commentAnchors = setOf("commentRangeStart commentRangeEnd commentReference")
)

type pruner struct {
	file
	keepsAll    bool            // it is for the firm's own copy
	withheld    map[string]bool // the IDs of comments
	*discretion                 // nil unless the imported file has secrets of ours that do not say so themselves

	named    map[string]map[string]bool // for each part that it has read: whether each relationship has been named
	notes    map[[2]string]bool         // those that have been referred to, by kind and ID
	bindings map[binding]int            // how many controls of the body and the notes are bound to each value
	stale    map[string]bool            // the parts of the stores that hold words which the body no longer has
	lostNote bool                       // one has been left out
	err      error
}

func newPruner(f file, withheld map[string]bool, keepsAll bool) *pruner {
	return &pruner{
		file: f, keepsAll: keepsAll, withheld: withheld,
		named: map[string]map[string]bool{}, notes: map[[2]string]bool{}, bindings: map[binding]int{}, stale: map[string]bool{},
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
	if xml = p.withoutAnchors(xml); p.discretion != nil {
		xml = p.discreet(xml, part == p.main)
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
			p.bindings[bindingOf(n)]++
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
	case macros[r.Type], p.stale[r.Target], p.isOurDraft() && !isInk && !p.isNeeded(part, r):
		return false
	case p.keepsAll || !wasRead:
		return true
	case namedParts[r.Type] || isInk:
		return named[r.ID]
	case r.Type == "thumbnail" && p.lostNote: // It may picture that note.
		return false
	case commentCompanions[r.Type]:
		return len(p.withheld) == 0
	}
	return true
}

// finish is for after the main part and the comments. It prunes the others, and returns the names of those dropped, as the content types give them.
func (p *pruner) finish(out *ooxml.Copy) (dropped map[string]bool) {
	p.begin("")
	p.err = cmp.Or(p.err, p.eachSeparator(func(n *ooxml.Node) { p.noteReference(n.Name, n) }))
	for _, r := range p.related {
		switch {
		case r.Type == "footnotes" || r.Type == "endnotes":
			p.writePart(out, r.Target, func(n *ooxml.Node) bool {
				p.lostNote = p.lostNote || p.isLeftOver(n)
				return p.isLeftOver(n)
			})
		case p.discretion != nil && slices.Contains(rewrittenParts, r.Type) && p.keeps(p.main, r):
			p.writePart(out, r.Target, func(n *ooxml.Node) bool { return r.Type == "settings" && p.isOurDraft() && !settings[n.Local()] })
		case (r.Type == "header" || r.Type == "footer") && p.keeps(p.main, r):
			p.err = cmp.Or(p.err, out.Amend(r.Target, ooxml.Change{Child: func(n *ooxml.Node) string { return p.withoutAnchors(n.Raw) }}))
		}
	}
	p.pruneStores()
	p.writeRelationships(out)
	return p.dropUnreached(out)
}

func (p *pruner) writePart(out *ooxml.Copy, part string, drops func(*ooxml.Node) bool) {
	p.begin(part)
	change := ooxml.Change{Bare: p.isOurDraft(), Child: func(n *ooxml.Node) string {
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
		return r.Type == "officeDocument" || r.Type == customProperties
	case embeddedFiles[r.Type]:
		return false
	case !wasRead: // An object goes out with all else that it is related to.
		return true
	}
	return namedParts[r.Type] || unnamedParts[r.Type] || r.Type == "comments" || r.Type == "commentsExtended"
}

// eachSeparator is for the notes that the settings name, which need not have a type.
func (f file) eachSeparator(visit func(*ooxml.Node)) error {
	return f.Each(f.part("settings"), func(setting *ooxml.Node) {
		for n := range setting.Children() {
			if isNote(n) {
				visit(n)
			}
		}
	})
}

func isNote(n *ooxml.Node) bool { return n.Name == "footnote" || n.Name == "endnote" }

func (p *pruner) isLeftOver(n *ooxml.Node) bool {
	return !p.keepsAll && isNote(n) && !isSeparator(n) && !p.notes[[2]string{n.Name, n.Attr("id")}]
}

// writeRelationships leaves the main part's to writeIndexes.
func (p *pruner) writeRelationships(out *ooxml.Copy) {
	for _, part := range slices.Sorted(maps.Keys(p.named)) {
		p.err = cmp.Or(p.err, p.nameDrawings(part, p.named[part]))
		if part != p.main {
			goes := func(n *ooxml.Node) bool { return !p.keeps(part, ooxml.RelationshipOf(part, n)) }
			p.err = cmp.Or(p.err, out.Amend(ooxml.RelationshipsOf(part), without(goes, "")))
		}
	}
}

func (p *pruner) dropUnreached(out *ooxml.Copy) (dropped map[string]bool) {
	before, _, err := p.reachable(func(string, ooxml.Relationship) bool { return true })
	after, charts, _ := p.reachable(p.keeps) // It reads no part that the first did not.
	if p.isOurDraft() {
		writeWithoutData(out, charts)
	}
	p.err, dropped = cmp.Or(p.err, err), map[string]bool{}
	for name := range p.Names() {
		if p.isOurDraft() && !strings.HasSuffix(name, ".rels") && !strings.EqualFold(name, contentTypes) {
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
