package api

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/redline"
)

// A named version is a hidden document beside its original: a line of JSON, its label, and then
// a copy of the text. One edit with a fixed ID writes both, so only one attempt can take a name.
const (
	versionMark = "~v~"
	versionEdit = "version:1"
	maxLabel    = 2048 // code points
)

type label struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	Author  string `json:"author"`
}

type storedLabel struct {
	label
	// Bytes ends the text, in case a site was lost in a race for the name and two copies were kept.
	Bytes int `json:"bytes"`
}

type versionAnswer struct {
	versionCopy
	Rivals []versionCopy `json:"rivals,omitzero" jsonschema:"others that were kept under this name, because a site was lost while they raced for it"`
}

type versionCopy struct {
	label
	Text string `json:"text"`
}

// readVersion gives the text only if whole.
func (s *server) readVersion(ctx context.Context, doc, name string, whole bool) (versionAnswer, error) {
	if err := checkName("version", name); err != nil {
		return versionAnswer{}, err
	}
	read := node.Read{Doc: doc + versionMark + name}
	if !whole {
		read.Range = &node.Range{To: maxLabel}
	}
	stored, err := s.node.Read(ctx, read)
	if err == nil && stored.Length == 0 { // being written, or abandoned
		read.Fresh = true
		stored, err = s.node.Read(ctx, read)
	}
	if hasCode(err, problem.NoSuchDocument) || err == nil && stored.Length == 0 {
		return versionAnswer{}, problem.New(problem.NoSuchVersion, "%s has no version named %s: list its versions", doc, name)
	} else if err != nil {
		return versionAnswer{}, err
	}

	var copies []versionCopy
	for rest := stored.Text; rest != ""; {
		var l storedLabel
		line, text, _ := strings.Cut(rest, "\n")
		if err := json.Unmarshal([]byte(line), &l); err != nil {
			return versionAnswer{}, fmt.Errorf("label of %s: %w", read.Doc, err)
		}
		if !whole {
			return versionAnswer{versionCopy: versionCopy{label: l.label}}, nil
		}
		copies, rest = append(copies, versionCopy{l.label, text[:l.Bytes]}), text[l.Bytes:]
	}
	answer := versionAnswer{versionCopy: copies[0]}
	answer.Rivals = append(answer.Rivals, copies[1:]...)
	return answer, nil
}

func (s *server) version(c *call) error {
	ctx, cancel := c.deadline()
	defer cancel()
	version, err := s.readVersion(ctx, c.doc, c.r.PathValue("name"), true)
	if err == nil {
		err = c.carry(len(version.Text))
	}
	if err != nil {
		return err
	}
	return c.reply(version)
}

type nameRequest struct {
	Version string `json:"version"`
	Author  string `json:"author,omitzero" jsonschema:"with security on, the credential's name is used instead"`
}

func (s *server) nameVersion(c *call) error {
	var request nameRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if request.Version == "" {
		return problem.New(problem.BadRequest, "version is required: give the one to name")
	}
	if err := checkPerson("author", request.Author); err != nil {
		return err
	}
	ctx, cancel := c.deadline()
	defer cancel()
	wanted := label{c.r.PathValue("name"), request.Version, cmp.Or(c.who.name(), request.Author)}

	// Look first, so that a retry succeeds even when its version has grown too old to read.
	named, err := s.readVersion(ctx, c.doc, wanted.Name, false)
	if hasCode(err, problem.NoSuchVersion) {
		if err = s.writeVersion(ctx, c.doc, wanted); err == nil {
			named, err = s.readVersion(ctx, c.doc, wanted.Name, false)
		}
		if hasCode(err, problem.NoSuchVersion) {
			err = problem.New(problem.Behind, "someone else is taking this name: ask again")
		}
	}
	if err != nil {
		return err
	}
	if named.Version != wanted.Version { // It may have been kept as a rival, and only the whole says so.
		if named, err = s.readVersion(ctx, c.doc, wanted.Name, true); err != nil {
			return err
		}
	}
	for _, kept := range append(named.Rivals, named.versionCopy) {
		if kept.Version == wanted.Version {
			return c.reply(kept.label)
		}
	}
	return problem.New(problem.NameTaken, "%s already names another version: choose a new name", wanted.Name)
}

// writeVersion does not say whether a rival for the name won.
func (s *server) writeVersion(ctx context.Context, doc string, l label) error {
	original, err := s.node.Read(ctx, node.Read{Doc: doc, At: l.Version})
	if err != nil {
		return err
	}
	line, err := json.Marshal(storedLabel{l, len(original.Text)})
	if err != nil {
		return err
	}
	err = s.prepend(ctx, doc+versionMark+l.Name, versionEdit, string(line)+"\n"+original.Text)
	if hasCode(err, problem.IDReused) {
		return nil
	}
	return err
}

// prepend writes to one of the system's own documents, creating it if need be.
func (s *server) prepend(ctx context.Context, doc, id, text string) error {
	created, err := s.node.Create(ctx, doc)
	if err == nil {
		_, err = s.editInTime(ctx, node.Edit{Doc: doc, ID: id, Base: created.Version, Patches: []node.Patch{{Insert: text}}})
	}
	return err
}

type versionsAnswer struct {
	Versions []label `json:"versions"`
}

func (s *server) versions(c *call) error {
	ctx, cancel := c.deadline()
	defer cancel()
	if _, err := s.node.Read(ctx, node.Read{Doc: c.doc, Range: &node.Range{}}); err != nil {
		return err
	}
	var answer versionsAnswer
	for version, err := range s.eachVersion(ctx, c.doc, false) {
		if err != nil {
			return err
		}
		answer.Versions = append(answer.Versions, version.label)
	}
	return c.reply(answer)
}

func (s *server) eachVersion(ctx context.Context, doc string, whole bool) iter.Seq2[versionAnswer, error] {
	return func(yield func(versionAnswer, error) bool) {
		for hidden, err := range s.eachDoc(ctx, doc+versionMark, "", usualPage) {
			var version versionAnswer
			if err == nil {
				version, err = s.readVersion(ctx, doc, strings.TrimPrefix(hidden, doc+versionMark), whole)
			}
			if !hasCode(err, problem.NoSuchVersion) && !yield(version, err) {
				return
			}
		}
	}
}

// compareFor is how long a redline may look for the smallest changes.
const compareFor = 1500 * time.Millisecond

type redlineAnswer struct {
	From    string           `json:"from"`
	To      string           `json:"to"`
	Changes []redline.Change `json:"changes"`
}

func (s *server) redline(c *call) error {
	q := c.query()
	from, to, around := q.version("from"), q.version("to"), q.number("context", usualContext, 0, maxContext)
	if from == "" {
		q.refuse("from is required: give @name or a version")
	}
	if q.err != nil {
		return q.err
	}
	ctx, cancel := c.deadline()
	defer cancel()
	old, err := s.resolve(ctx, c, from)
	if err != nil {
		return err
	}
	new, err := s.resolve(ctx, c, to)
	if err != nil {
		return err
	}
	answer := redlineAnswer{From: old.Version, To: new.Version}
	err = s.copies.working.take(ctx, func() {
		end, _ := ctx.Deadline()
		answer.Changes = redline.Compare(old.Text, new.Text, around, time.Now().Add(min(compareFor, time.Until(end)/2)))
	})
	if err != nil {
		return err
	}
	return c.reply(answer)
}

// resolve reads @name, a version, or for nothing the newest text.
func (s *server) resolve(ctx context.Context, c *call, which string) (text node.Text, err error) {
	if name, named := strings.CutPrefix(which, "@"); named {
		var version versionAnswer
		version, err = s.readVersion(ctx, c.doc, name, true)
		text = node.Text{Text: version.Text, Version: version.Version}
	} else {
		text, err = s.node.Read(ctx, node.Read{Doc: c.doc, At: which})
	}
	if err != nil {
		return text, err
	}
	return text, c.carry(len(text.Text))
}
