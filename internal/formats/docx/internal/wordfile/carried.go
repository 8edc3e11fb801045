package wordfile

import (
	"cmp"
	"fmt"
	"io"
	"path"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A picture that came in a reply is a package of its own, and a register says how the main part is related to it.
const carriedPrefix = "carried:" // and the ID of the relationship

// Carry gives a plan a picture or a link of another file. It returns the ID of the relationship, or "" for any other kind.
func Carry(p *sheet.Plan, from File, r ooxml.Relationship) string {
	record, content := property.Props{vocab.KindKey: r.Type, vocab.TargetKey: r.Target}, []byte(nil)
	if r.Type != "hyperlink" {
		part, err := from.Open(r.Target)
		if err != nil || r.Type != "image" {
			return ""
		}
		if content, err = io.ReadAll(io.LimitReader(part, largestCarried+1)); err != nil || len(content) > largestCarried {
			return ""
		}
		record[vocab.TargetKey], record[vocab.FormatKey] = path.Ext(r.Target), from.ContentType(r.Target)
	}
	id := "rIdCarried" + vocab.Fingerprint(record[vocab.TargetKey]+string(content))
	p.SetValue(carriedPrefix+id, string(vocab.Store(record)))
	vocab.SetPackage(p, vocab.File(id), content)
	return id
}

const largestCarried = 8 << 20

func (f File) ContentType(part string) (kind string) {
	_ = f.Each(markup.ContentTypes, func(n *ooxml.Node) { // Reading the file has checked it.
		if strings.EqualFold(n.Attr("PartName"), "/"+part) || kind == "" && strings.EqualFold("."+n.Attr("Extension"), path.Ext(part)) {
			kind = strings.Clone(n.Attr("ContentType"))
		}
	})
	return kind
}

// AddCarried gives the file those of a sheet that it lacks.
func (f File) AddCarried(s *sheet.Sheet) error {
	return f.Add(f.MainPart, CarriedParts(s, func(string) bool { return true })...)
}

func CarriedParts(s *sheet.Sheet, isWanted func(id string) bool) (parts []AddedPart) {
	for key, value := range s.Values(carriedPrefix) {
		id, record := key[len(carriedPrefix):], sheet.Props(value)
		if !isWanted(id) {
			continue
		}
		part := AddedPart{ID: id, Relation: markup.OfficeRelationship + record.Get(vocab.KindKey), Target: record.Get(vocab.TargetKey)}
		if record.Get(vocab.KindKey) == "image" {
			part.Target, part.Kind, part.Content = "media/"+id+part.Target, record.Get(vocab.FormatKey), string(vocab.Package(s, vocab.File(id)))
		}
		parts = append(parts, part)
	}
	return parts
}

// An AddedPart without content lies outside the file.
type AddedPart struct{ ID, Relation, Target, Kind, Content string }

// Add relates a part to some others, unless it has relationships with their IDs.
func (f File) Add(from string, parts ...AddedPart) error {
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
		if has[p.ID] {
			continue
		}
		mode := ` TargetMode="External"`
		if name := path.Join(path.Dir(from), p.Target); p.Content != "" {
			mode, names[strings.ToLower("/"+name)], err = "", true, cmp.Or(err, f.Put(name, p.Content))
			fmt.Fprintf(&types, `<Override%s PartName="/%s" ContentType="%s"/>`, markup.DeclareTypes, ooxml.Escape(name), ooxml.Escape(p.Kind))
		}
		fmt.Fprintf(&relationships, `<Relationship%s Id="%s" Type="%s" Target="%s"%s/>`, markup.DeclareRelations, p.ID, p.Relation, ooxml.Escape(p.Target), mode)
	}
	return cmp.Or(err,
		f.Change(markup.ContentTypes, "", Without(func(n *ooxml.Node) bool { return names[strings.ToLower(n.Attr("PartName"))] }, types.String())),
		f.Change(ooxml.RelationshipsOf(from), markup.XMLHeader+"<Relationships"+markup.DeclareRelations+"/>", ooxml.Change{End: relationships.String}))
}
