package docx

import (
	"cmp"
	"fmt"
	"io"
	"path"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A picture that came in a reply is a package of its own, and a register says how the main part is related to it.
const carriedPrefix = "carried:" // and the ID of the relationship

// carry gives a plan a picture or a link of another file. It returns the ID of the relationship, or "" for any other kind.
func carry(p *sheet.Plan, from file, r ooxml.Relationship) string {
	record, content := property.Props{vocab.KindKey: r.Type, vocab.TargetKey: r.Target}, []byte(nil)
	if r.Type != "hyperlink" {
		part, err := from.Open(r.Target)
		if err != nil || r.Type != "image" {
			return ""
		}
		if content, err = io.ReadAll(io.LimitReader(part, largestCarried+1)); err != nil || len(content) > largestCarried {
			return ""
		}
		record[vocab.TargetKey], record[vocab.FormatKey] = path.Ext(r.Target), from.contentType(r.Target)
	}
	id := "rIdCarried" + vocab.Fingerprint(record[vocab.TargetKey]+string(content))
	p.SetValue(carriedPrefix+id, string(vocab.Store(record)))
	vocab.SetPackage(p, vocab.File(id), content)
	return id
}

const largestCarried = 8 << 20

func (f file) contentType(part string) (kind string) {
	_ = f.Each(contentTypes, func(n *ooxml.Node) { // Reading the file has checked it.
		if strings.EqualFold(n.Attr("PartName"), "/"+part) || kind == "" && strings.EqualFold("."+n.Attr("Extension"), path.Ext(part)) {
			kind = strings.Clone(n.Attr("ContentType"))
		}
	})
	return kind
}

// addCarried gives the file those of a sheet that it lacks.
func (f file) addCarried(s *sheet.Sheet) error {
	return f.add(f.main, carriedParts(s, func(string) bool { return true })...)
}

func carriedParts(s *sheet.Sheet, isWanted func(id string) bool) (parts []addedPart) {
	for key, value := range s.Values(carriedPrefix) {
		id, record := key[len(carriedPrefix):], sheet.Props(value)
		if !isWanted(id) {
			continue
		}
		part := addedPart{id: id, relation: officeRelationship + record.Get(vocab.KindKey), target: record.Get(vocab.TargetKey)}
		if record.Get(vocab.KindKey) == "image" {
			part.target, part.kind, part.content = "media/"+id+part.target, record.Get(vocab.FormatKey), string(vocab.Package(s, vocab.File(id)))
		}
		parts = append(parts, part)
	}
	return parts
}

// An addedPart without content lies outside the file.
type addedPart struct{ id, relation, target, kind, content string }

// add relates a part to some others, unless it has relationships with their IDs.
func (f file) add(from string, parts ...addedPart) error {
	if len(parts) == 0 {
		return nil
	}
	related, err := f.Relationships(from)
	has := map[string]bool{}
	for _, r := range related {
		has[r.ID] = true
	}
	var types, relationships strings.Builder
	names := map[string]bool{}
	for _, p := range parts {
		if has[p.id] {
			continue
		}
		mode := ` TargetMode="External"`
		if name := path.Join(path.Dir(from), p.target); p.content != "" {
			mode, names[strings.ToLower("/"+name)], err = "", true, cmp.Or(err, f.Put(name, p.content))
			fmt.Fprintf(&types, `<Override%s PartName="/%s" ContentType="%s"/>`, declareTypes, ooxml.Escape(name), ooxml.Escape(p.kind))
		}
		fmt.Fprintf(&relationships, `<Relationship%s Id="%s" Type="%s" Target="%s"%s/>`, declareRelations, p.id, p.relation, ooxml.Escape(p.target), mode)
	}
	return cmp.Or(err,
		f.Change(contentTypes, "", without(func(n *ooxml.Node) bool { return names[strings.ToLower(n.Attr("PartName"))] }, types.String())),
		f.Change(ooxml.RelationshipsOf(from), xmlHeader+"<Relationships"+declareRelations+"/>", ooxml.Change{End: relationships.String}))
}
