package api

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A named version is a hidden document beside its original: a line of JSON, its label, and then
// a copy of the text. One edit with a fixed ID writes both, so only one attempt can take a name.
const (
	versionMark = mesh.VersionMark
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
	// Bytes ends the text, since an earlier build could keep two copies under one name.
	Bytes int `json:"bytes"`
}

type versionAnswer struct {
	versionCopy
	Rivals []versionCopy `json:"rivals,omitzero" jsonschema:"others that were kept under this name, by an earlier build"`

	length int // of all that is stored under the name, in code points
}

type versionCopy struct {
	label
	Text string `json:"text"`
}

func noSuchVersion(doc, name string) error {
	return problem.New(problem.NoSuchVersion, "%s has no version named %s: list its versions", doc, name)
}

// readVersion gives the text only if whole.
func (s *server) readVersion(ctx context.Context, doc, name string, whole bool) (versionAnswer, error) {
	if err := checkName("version", name); err != nil {
		return versionAnswer{}, err
	}
	read := docs.Read{Doc: doc + versionMark + name}
	if !whole {
		read.Range = &docs.Range{To: maxLabel}
	}
	stored, err := s.node.Read(ctx, read)
	if err == nil && stored.Length == 0 { // being written, or abandoned
		read.Fresh = true
		stored, err = s.node.Read(ctx, read)
	}
	if problem.Has(err, problem.NoSuchDocument) || err == nil && stored.Length == 0 {
		return versionAnswer{}, noSuchVersion(doc, name)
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
			return versionAnswer{versionCopy: versionCopy{label: l.label}, length: stored.Length}, nil
		}
		copies, rest = append(copies, versionCopy{l.label, text[:l.Bytes]}), text[l.Bytes:]
	}
	answer := versionAnswer{versionCopy: copies[0]}
	answer.Rivals = append(answer.Rivals, copies[1:]...)
	return answer, nil
}

type namedVersionAnswer struct {
	versionAnswer
	Stale bool `json:"stale"`
}

func (s *server) version(c *call) error {
	ctx, cancel := c.deadline()
	defer cancel()
	version, err := s.readVersion(ctx, c.doc, c.r.PathValue("name"), true)
	if err == nil {
		err = c.chargeAnswer(len(version.Text))
	}
	if err != nil {
		return err
	}
	text := version.Text
	version.Text = ""
	return c.replyWithText(namedVersionAnswer{version, c.stale()}, text)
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
	wanted := label{c.r.PathValue("name"), request.Version, cmp.Or(c.who.signature(), request.Author)}
	return s.takeName(c, wanted, func(ctx context.Context) error { return s.copyVersion(ctx, c.who, c.doc, wanted) })
}

// takeName calls write unless the name is taken, and answers whether it now names the wanted version.
func (s *server) takeName(c *call, wanted label, write func(context.Context) error) error {
	ctx, cancel := c.deadline()
	defer cancel()
	if err := c.beginAct(""); err != nil {
		return err
	}
	// Look first, so that a retry succeeds even when its version has grown too old to read.
	named, err := s.readVersion(ctx, c.doc, wanted.Name, false)
	if problem.Has(err, problem.NoSuchVersion) {
		if err = write(ctx); err == nil {
			named, err = s.readVersion(ctx, c.doc, wanted.Name, false)
		}
		if problem.Has(err, problem.NoSuchVersion) {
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

// copyVersion costs its author what a paste of the same text would.
func (s *server) copyVersion(ctx context.Context, who caller, doc string, l label) error {
	// The empty read gives the length, so that a request for which there is no room copies nothing.
	original, err := s.node.Read(ctx, docs.Read{Doc: doc, At: l.Version, Range: &docs.Range{}})
	if err != nil {
		return err
	}
	length := original.Length
	if length > s.bodies.Largest() {
		return s.versionTooLarge()
	}
	if !s.bodies.Take(who.name(), length) {
		return errNoRoom
	}
	defer s.bodies.Give(who.name(), length)
	original, err = s.node.Read(ctx, docs.Read{Doc: doc, At: l.Version})
	if err != nil {
		return err
	}
	return s.writeVersion(ctx, doc, l, original.Text)
}

func (s *server) versionTooLarge() error {
	return problem.New(problem.TooLarge, "this node has the memory to name a version of up to %d characters: have the operator raise --memory", s.bodies.Largest())
}

// writeVersion does not say whether a rival for the name won.
func (s *server) writeVersion(ctx context.Context, doc string, l label, text string) error {
	line, err := json.Marshal(storedLabel{l, len(text)})
	if err != nil {
		return err
	}
	// The attempt comes first, so that any site that has this copy also knows that the name was tried.
	if err := s.addToIndex(ctx, doc, indexLine{label: l}); err != nil {
		return err
	}
	err = s.prepend(ctx, doc+versionMark+l.Name, versionEdit, l.Author, string(line)+"\n"+text)
	if problem.Has(err, problem.IDReused) {
		return nil
	}
	if problem.Has(err, problem.NoSuchDocument) {
		return problem.New(problem.NameTaken, "%s named a version that has been deleted, and cannot be used again: choose a new name", l.Name)
	}
	if err == nil {
		// Without this line, a listing only has to load the copy.
		_ = s.addToIndex(ctx, doc, indexLine{label: l, Written: true})
	}
	return err
}

// prepend writes to one of the system's own documents, creating it if need be. The author is charged for the time.
func (s *server) prepend(ctx context.Context, doc, id, author, text string) error {
	created, err := s.node.Create(ctx, doc)
	if err == nil {
		_, err = s.editInTime(ctx, docs.Edit{Doc: doc, ID: id, Base: created.Version, Author: docs.Author{Name: author}, Patches: []docs.Patch{{Insert: text}}})
	}
	return err
}

type versionsAnswer struct {
	Versions []label `json:"versions"`
	Stale    bool    `json:"stale"`
}

// labelBytes is about what a label takes in memory.
const labelBytes = 512

// versions has no pages, and a document may have tens of thousands. So each name's lists are made one at a time.
func (s *server) versions(c *call) error {
	ctx, cancel := c.deadline()
	defer cancel()
	if _, err := s.node.Read(ctx, docs.Read{Doc: c.doc, Range: &docs.Range{}}); err != nil {
		return err
	}
	labels, err := s.labelsInTurn(ctx, c.who.name(), c.doc)
	if err == nil {
		err = c.chargeAnswer(len(labels) * labelBytes)
	}
	if err != nil {
		return err
	}
	return c.reply(versionsAnswer{labels, c.stale()})
}

func (s *server) labelsInTurn(ctx context.Context, caller, doc string) (labels []label, err error) {
	if caller != "" {
		endTurn, err := s.versionLists.Take(ctx, caller)
		if err != nil {
			return nil, err
		}
		defer endTurn()
	}
	indexed := sync.OnceValue(func() map[string]label { return s.indexedLabels(ctx, doc) })
	for hidden, err := range s.eachDoc(ctx, doc+versionMark, "", usualPage) {
		if err != nil {
			return nil, err
		}
		name := strings.TrimPrefix(hidden, doc+versionMark)
		if l, known := indexed()[name]; known {
			labels = append(labels, l)
			continue
		}
		version, err := s.readVersion(ctx, doc, name, false)
		if err == nil {
			labels = append(labels, version.label)
		} else if !problem.Has(err, problem.NoSuchVersion) {
			return nil, err
		}
	}
	return labels, nil
}

// eachVersion yields a document's named versions, with their texts.
func (s *server) eachVersion(ctx context.Context, doc string) iter.Seq2[versionAnswer, error] {
	return func(yield func(versionAnswer, error) bool) {
		for hidden, err := range s.eachDoc(ctx, doc+versionMark, "", usualPage) {
			var version versionAnswer
			if err == nil {
				version, err = s.readVersion(ctx, doc, strings.TrimPrefix(hidden, doc+versionMark), true)
			}
			if !problem.Has(err, problem.NoSuchVersion) && !yield(version, err) {
				return
			}
		}
	}
}
