package change

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Positions are one document's. Each is the number of an entry in each log, or 0. The zero value has none.
type Positions struct {
	changed mesh.Vector // kept apart, since every edit moves it
	others  []position  // sorted by kind and name
}

type position struct {
	kind Kind
	name string // of a Comment, if this is the latest to mention that name
	at   mesh.Vector
}

// maxNames keeps a record small, whatever names clients make up. A further one is noted as Anyone.
const maxNames = 200

// Note takes the news of the latest entry of a log.
func (p *Positions) Note(news News, site mesh.Site, seq uint64) {
	if news.Kinds.Has(Changed) {
		p.changed[site] = seq
	}
	if news.Kinds == KindsOf(Changed) {
		return
	}
	for kind := range kindCount {
		if kind != Changed && news.Kinds.Has(kind) {
			p.find(kind, "").at[site] = seq
		}
	}
	for _, name := range news.Mentions {
		p.find(Comment, Fold(name)).at[site] = seq
	}
}

// find adds the position if it is new.
func (p *Positions) find(kind Kind, name string) *position {
	i, found := slices.BinarySearchFunc(p.others, position{kind: kind, name: name}, func(a, b position) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.name, b.name))
	})
	switch {
	case found:
	case name != "" && name != Anyone && len(p.others) >= maxNames+int(kindCount):
		return p.find(kind, Anyone)
	default:
		p.others = slices.Insert(p.others, i, position{kind: kind, name: strings.Clone(name)})
	}
	return &p.others[i]
}

// all yields each position that is set, with its log and its entry.
func (p *Positions) all() iter.Seq2[*position, Row] {
	return func(yield func(*position, Row) bool) {
		each := func(one *position) bool {
			for site, seq := range one.at {
				if seq != 0 && !yield(one, Row{mesh.Site(site), seq, KindsOf(one.kind)}) {
					return false
				}
			}
			return true
		}
		more := each(&position{kind: Changed, at: p.changed})
		for i := 0; more && i < len(p.others); i++ {
			more = each(&p.others[i])
		}
	}
}

// Row is an entry at which a document has some positions.
type Row struct {
	Site  mesh.Site
	Seq   uint64
	Kinds Kinds
}

// SameEntry leaves the kinds aside.
func (r Row) SameEntry(other Row) bool { return r.Site == other.Site && r.Seq == other.Seq }

// Rows has one for each entry that is the latest of any kind.
func (p *Positions) Rows() (rows []Row) {
	for _, row := range p.all() {
		if i := slices.IndexFunc(rows, row.SameEntry); i >= 0 {
			rows[i].Kinds |= row.Kinds
		} else {
			rows = append(rows, row)
		}
	}
	return rows
}

// Changes lists those that are wanted, without their documents and versions.
func (p *Positions) Changes(wanted func(*Change) bool) (changes []Change) {
	var c Change
	for one, row := range p.all() {
		if c = (Change{Kind: one.kind, Site: row.Site, Seq: row.Seq}); !wanted(&c) {
			continue
		}
		i := slices.IndexFunc(changes, func(listed Change) bool { return listed.Site == c.Site && listed.Step() == c.Step() })
		if i < 0 {
			i, changes = len(changes), append(changes, c)
		}
		if one.name != "" {
			changes[i].Mentions = append(changes[i].Mentions, one.name)
		}
	}
	return changes
}

// WriteTo adds a copy of them to a record.
func (p *Positions) WriteTo(m *pb.Document) {
	if p.changed != (mesh.Vector{}) {
		m.ChangedAt = pb.Numbers(p.changed)
	}
	for _, one := range p.others {
		m.Positions = append(m.Positions, &pb.Document_Position{Kind: uint32(one.kind), Name: []byte(one.name), At: pb.Numbers(one.at)})
	}
}

// PositionsFrom undoes WriteTo.
func PositionsFrom(m *pb.Document) Positions {
	p := Positions{changed: pb.Vector(m.GetChangedAt())}
	for _, one := range m.GetPositions() {
		p.others = append(p.others, position{Kind(one.GetKind()) % kindCount, string(one.GetName()), pb.Vector(one.GetAt())})
	}
	return p
}
