package document

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Summary is what a list shows of a document. It comes from the record, so no text is loaded for it.
type Summary struct {
	Name      string
	Title     string
	ChangedMS int64 // the latest time of any edit, or 0 if there is none. It is for people to read.
	// Unseen is set if somebody was named, and says whether the document has changed since their place in it, or they have none.
	Unseen *bool `json:",omitempty"`
}

// MaxTitle is in bytes.
const MaxTitle = 240

const (
	titleKind text.PinKind = 15
	// These come before the title in its pin: the first in format 11, and the second since. No title has a control character.
	rankedPrefix  = "\x01"
	decidedPrefix = "\x02"
)

// TitlePin gives a document a title. It must be its edit's only pin.
func TitlePin(title string) text.Pin { return text.Pin{Kind: titleKind, Data: decidedPrefix + title} }

// GivesTitle reports whether the edit's pin is a title.
func (e *Edit) GivesTitle() bool { return len(e.Pins) == 1 && e.Pins[0].Kind == titleKind }

// titles has one title, unless it dates from format 11 or earlier, when titles could be concurrent. It then has at most one from each site, sorted by site.
// Such a title replaces those that its edit had seen, so the result does not depend on the order in which edits are applied.
type titles []title

type title struct {
	site   mesh.Site
	number uint64 // of its edit, among that site's edits of the document
	text   string
	// rank, in format 11, counts the edits in its base.
	rank uint64
}

// summarise takes note of the edit that the version has just counted.
func (r *record) summarise(e *Edit) {
	r.changedMS = max(r.changedMS, e.UnixMS)
	if !e.GivesTitle() {
		return
	}
	words, decided := strings.CutPrefix(e.Pins[0].Data, decidedPrefix)
	if !decided {
		r.replayOldTitle(e)
		return
	}
	r.titles = titles{{site: e.Site, number: r.version[e.Site], text: words}}
	r.settings = r.settings.With(setting.Register{Kind: setting.Title, Tag: e.Key})
}

func (r *record) replayOldTitle(e *Edit) {
	words, ranked := strings.CutPrefix(e.Pins[0].Data, rankedPrefix)
	given := title{site: e.Site, number: r.version[e.Site], text: words}
	if ranked {
		given.rank = e.Base.Sum()
	}
	replaced := func(t title) bool { return t.site == e.Site || t.number <= e.Seen[t.site] }
	r.titles = append(slices.DeleteFunc(r.titles, replaced), given)
	slices.SortFunc(r.titles, func(a, b title) int { return int(a.site) - int(b.site) })
}

func (t title) proto() *pb.Document_Title {
	return &pb.Document_Title{Site: uint32(t.site), Number: t.number, Text: []byte(t.text), Rank: t.rank}
}

func titleFrom(m *pb.Document_Title) title {
	return title{mesh.Site(m.GetSite() % uint32(len(mesh.Vector{}))), m.GetNumber(), string(m.GetText()), m.GetRank()}
}

// summary shows the highest in rank of concurrent titles, and of those the first.
func (r *record) summary(name string) Summary {
	summary := Summary{Name: name, ChangedMS: r.changedMS}
	if len(r.titles) > 0 {
		summary.Title = slices.MaxFunc(r.titles, func(a, b title) int { return cmp.Compare(a.rank, b.rank) }).text
	}
	return summary
}

func (d *Document) Summary() Summary { return d.summary(d.name) }

func (r *record) summaryFor(name, reader string) Summary {
	summary := r.summary(name)
	if reader != "" {
		place, found := r.SeenBy(reader)
		summary.Unseen = new(!found || !place.Includes(r.version))
	}
	return summary
}

// Summaries leaves out the names that have no document here. It brings no record into memory. The reader may be "".
func (s *Set) Summaries(names []string, reader string) (summaries []Summary, err error) {
	for _, name := range names {
		if mesh.ShardOf(name) != s.shard {
			continue
		}
		if d := s.byName[name]; d != nil {
			summaries = append(summaries, d.summaryFor(name, reader))
			continue
		}
		saved, err := s.tables.Record(name)
		if err != nil {
			return nil, err
		}
		if saved != nil && !s.isBeingErased(name) {
			r := recordFrom(saved, s.session)
			summaries = append(summaries, r.summaryFor(name, reader))
		}
	}
	return summaries, nil
}
