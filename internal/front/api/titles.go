package api

import (
	"slices"
	"strings"
	"time"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/doclist"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/search"
	"quillmesh.dev/quillmesh/internal/problem"
)

type listed struct {
	Name    string       `json:"name"`
	Title   string       `json:"title,omitzero"`
	Changed time.Time    `json:"changed,omitzero" jsonschema:"the latest time of any edit, suggestion, comment or title"`
	Matter  string       `json:"matter,omitzero"`
	Unseen  *bool        `json:"unseen,omitzero" jsonschema:"in a list: it has changed since the caller's place in it, or they have none"`
	Open    *search.Open `json:"open,omitzero" jsonschema:"in a list: what waits in it"`
}

func (s *server) listedOf(summary docs.Summary) listed {
	doc := listed{Name: summary.Name, Title: summary.Title, Matter: s.policy.Access().MatterOf(summary.Name), Unseen: summary.Unseen}
	if summary.ChangedMS != 0 {
		doc.Changed = time.UnixMilli(summary.ChangedMS).UTC()
	}
	return doc
}

// matches reports whether each of the lower-case words is in the name or the title.
func (doc listed) matches(words []string) bool {
	text := doc.Name + " " + doclist.Fold(doc.Title)
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}

type describedAnswer struct {
	listed
	Stale bool `json:"stale"`
}

func (s *server) title(c *call) error {
	q := c.query()
	read := q.read(c.doc)
	if q.err != nil {
		return q.err
	}
	// A read says whether the document exists, and waits for the version that was asked for.
	_, err := c.readPart(docs.Read{Doc: c.doc, After: read.After, Fresh: read.Fresh, Range: &docs.Range{}})
	if err != nil {
		return err
	}
	title, err := c.readSetting(setting.Title, false) // The read has made it as fresh as it must be.
	if err != nil {
		return err
	}
	return c.reply(describedAnswer{s.listedOf(title.Summary), c.stale()})
}

var titleParameters = []parameter{
	{"after", "string", "a version that the answer must include"},
	freshParameter,
}

type titleRequest struct {
	Title  *string `json:"title" jsonschema:"up to 240 bytes; empty for none"`
	Author string  `json:"author,omitzero" jsonschema:"with security on, only the credential's name"`
}

type titleAnswer struct {
	Version string `json:"version"`
}

func (s *server) setTitle(c *call) error {
	var request titleRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if request.Title == nil {
		return problem.New(problem.BadRequest, `title is required: give "" for none`)
	}
	if len(*request.Title) > docs.MaxTitle || strings.ContainsFunc(*request.Title, unicode.IsControl) {
		return problem.New(problem.BadRequest, "title must be at most %d bytes, with no control characters", docs.MaxTitle)
	}
	author, err := c.who.actor(request.Author)
	if err != nil {
		return err
	}
	titled, err := c.changeSetting(admin.SettingChange{Kind: setting.Title, Value: setting.Value{Text: *request.Title}, Author: author})
	if err != nil {
		return err
	}
	return c.reply(titleAnswer{titled.Version})
}
