package checkpoint

import (
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/transfer"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Lister copies the records that a partial snapshot left out. A donor keeps nothing for that, so either site can answer, at any time.
type Lister struct {
	config *Config
	writer *Writer

	namesAskedAt mesh.Instant
	answers      []*pb.RecordReply // that hold entries which are not yet committed here

	donor mesh.SiteSet // of the pages
	page  *pb.RecordRequest
	wait  transfer.Wait

	pagesBeingRead int // for other sites
}

// mostPagesBeingRead is one for each other site. Without a bound, a slow donor would get slower with each reminder. One that is dropped is asked for again.
const mostPagesBeingRead = mesh.Sites - 1

// maxAnswers may wait for their entries. One that is dropped is asked for again.
const maxAnswers = 256

func NewLister(config *Config, writer *Writer) *Lister {
	return &Lister{config: config, writer: writer}
}

// Serve answers another site, if this disk has every record, and those are no older than the asker's snapshot.
func (l *Lister) Serve(m *pb.RecordRequest, reply transfer.Reply) {
	if l.writer.state.Docs.Listing() {
		return
	}
	if !l.writer.saved.Includes(pb.Vector(m.Since)) {
		l.writer.Need() // It will ask again.
		return
	}
	pages := 0
	if len(m.Names) == 0 {
		pages = 1
	}
	if l.pagesBeingRead+pages > mostPagesBeingRead {
		return
	}
	l.pagesBeingRead += pages
	tables, limit := l.config.Tables.Docs, l.config.PageRecords
	l.config.Start(job.Quick, func() job.Result {
		var pageErr, err error
		answer, names := &pb.RecordReply{Request: m}, m.Names
		if len(names) == 0 {
			names, answer.Next, pageErr = tables.Page(m.From, limit, pb.Vector(m.ChangedAfter))
		}
		answer.Documents, err = tables.Named(names)
		owners, ownersErr := tables.ErasedOwners(m.From)
		answer.Documents = append(answer.Documents, owners...)
		return job.Result{Err: errors.Join(pageErr, err, ownersErr), Then: func() {
			l.pagesBeingRead -= pages
			reply(answer)
		}}
	})
}

// Receive takes in an answer from this replica's timeline.
func (l *Lister) Receive(m *pb.RecordReply) {
	isEmpty := func(doc *pb.NamedDocument) bool { return doc.Document == nil && doc.Tombstone == nil }
	if l.writer.state.Docs.Listing() && len(l.answers) < maxAnswers && m.Request != nil && !slices.ContainsFunc(m.Documents, isEmpty) {
		l.answers = append(l.answers, m)
	}
}

// Forget drops the waiting answers. It is for a new timeline, where their entries' numbers may mean others.
func (l *Lister) Forget() { l.answers = nil }

// TakeAnswers passes on the answers whose entries are committed here, so that no view can leave those out.
func (l *Lister) TakeAnswers() {
	state, committed := l.writer.state, l.config.Logs.Committed()
	isEarly := func(doc *pb.NamedDocument) bool { return !committed.Includes(pb.Vector(doc.Document.GetTouched())) }
	l.answers = slices.DeleteFunc(l.answers, func(m *pb.RecordReply) bool {
		if slices.ContainsFunc(m.Documents, isEarly) {
			return false
		}
		state.Docs.AddRecords(m, state)
		return true
	})
}

// Ask sends whatever requests are due. The log may be waiting for a record that is wanted by name, so both sites are asked for that.
func (l *Lister) Ask() {
	c, docs := l.config, l.writer.state.Docs
	if m := docs.TakeUnknown(); m != nil {
		for site := range c.Health.Heard().All() {
			c.Send(site, m)
		}
	}
	if c.Now().Sub(l.namesAskedAt) >= c.Retry/2 {
		l.namesAskedAt = c.Now()
		docs.AskAgain()
	}
	if next := docs.NextPage(); next != nil && c.Health.Heard() != 0 && l.pageIsDue(next) {
		l.page = next
		c.Send(l.donor.First(), next)
	}
}

// pageIsDue keeps to one site for as long as that answers, since the records name its chunks.
func (l *Lister) pageIsDue(next *pb.RecordRequest) bool {
	c := l.config
	if l.donor&c.Health.Heard() == 0 {
		l.donor, l.page = mesh.SiteSetOf(c.Health.Nearest(c.Health.Heard(), 0)), nil
	}
	if l.page == nil || l.page.From != next.From {
		l.wait = transfer.NewWait(c.Now())
		return true
	}
	verdict := l.wait.Judge(c.Health.Link(l.donor.First()), c.Now(), c.Retry, c.BulkRetry, true)
	if verdict == transfer.Silent || verdict == transfer.Late {
		l.donor = mesh.SiteSetOf(c.Health.Nearest(c.Health.Heard(), l.donor))
	}
	return verdict != transfer.Patience
}
