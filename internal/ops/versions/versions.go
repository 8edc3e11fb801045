// Package versions keeps named versions. It is made of other operations, and asks nothing of a node itself.
//
// A named version is a hidden document beside its original: a line of JSON, its label, and then
// a copy of the text. One edit with a fixed ID writes both, so only one attempt can take a name.
package versions

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/slots"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Keeper bounds the work on named versions at one node.
type Keeper struct {
	bodies *memory.Pool
	lists  *slots.PerCaller
}

// NewKeeper takes the memory that a text is counted against while it is copied.
func NewKeeper(bodies *memory.Pool) *Keeper { return &Keeper{bodies, slots.NewPerCaller(1)} }

const (
	versionSeparator = mesh.VersionSeparator
	versionEdit      = "version:1"
	maxLabel         = 2048 // code points
	// largeCopy code points fill every bulk connection of a link, even when they are packed.
	largeCopy = 1 << 20
)

// Label says which version has a name, and who gave it that.
type Label struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	Author  string `json:"author"`
}

type storedLabel struct {
	Label
	// Bytes ends the text, since an earlier build could keep two copies under one name.
	Bytes int `json:"bytes"`
}

// Version is all that is kept under a name.
type Version struct {
	Copy
	Rivals []Copy `json:"rivals,omitzero" jsonschema:"others that were kept under this name, by an earlier build"`

	Length int `json:"-"` // of all that is stored under the name, in code points
}

// Copy is a text with its label.
type Copy struct {
	Label
	Text string `json:"text"`
}

func noSuchVersion(doc, name string) error {
	return problem.New(problem.NoSuchVersion, "%s has no version named %s: list its versions", doc, name)
}

// Read gives the text only if whole.
func Read(r *dispatch.Request, doc, name string, whole bool) (Version, error) {
	read := docs.Read{Doc: doc + versionSeparator + name}
	if !whole {
		read.Range = &docs.Range{To: maxLabel}
	}
	return readCopy(r, doc, name, read)
}

func readCopy(r *dispatch.Request, doc, name string, read docs.Read) (Version, error) {
	stored, err := docs.ReadOp.Do(r, read)
	if err == nil && stored.Length == 0 { // being written, or abandoned
		read.Fresh = true
		stored, err = docs.ReadOp.Do(r, read)
	}
	if problem.Has(err, problem.NoSuchDocument) || err == nil && stored.Length == 0 {
		return Version{}, noSuchVersion(doc, name)
	} else if err != nil {
		return Version{}, err
	}

	var copies []Copy
	for rest := stored.Text; rest != ""; {
		var l storedLabel
		line, text, _ := strings.Cut(rest, "\n")
		if err := json.Unmarshal([]byte(line), &l); err != nil {
			return Version{}, fmt.Errorf("label of %s: %w", read.Doc, err)
		}
		if read.Range != nil {
			return Version{Copy: Copy{Label: l.Label}, Length: stored.Length}, nil
		}
		copies, rest = append(copies, Copy{l.Label, text[:l.Bytes]}), text[l.Bytes:]
	}
	answer := Version{Copy: copies[0]}
	answer.Rivals = append(answer.Rivals, copies[1:]...)
	return answer, nil
}

// Name keeps a version of a document under the label's name, and returns the label that it is kept with.
func (k *Keeper) Name(r *dispatch.Request, caller, doc string, wanted Label) (Label, error) {
	original := docs.Read{Doc: doc, At: wanted.Version}
	return takeName(r, original, wanted, func(length int) (bool, error) { return k.copyVersion(r, caller, original, length, wanted) })
}

// Restore is Name for a text that comes from a backup.
func Restore(r *dispatch.Request, doc, name, author string, text []byte) (Label, error) {
	sum := sha256.Sum256(text)
	wanted := Label{name, fmt.Sprintf("restored-%x", sum[:12]), author}
	return takeName(r, docs.Read{Doc: doc, Fresh: true}, wanted, func(int) (bool, error) { return write(r, doc, wanted, wire.String(text)) })
}

// beside starts a step, and returns a function that waits for it.
// Most steps of a naming wait for another site, or for a shard that moves, and all share one deadline. So only three are taken in turn.
func beside(step func() error) (wait func() error) {
	var running errgroup.Group
	running.Go(func() error { return problem.Surviving(step) })
	return running.Wait
}

// takeName calls write with the original's length, unless the name is taken. It fails unless that then names the wanted version.
func takeName(r *dispatch.Request, original docs.Read, wanted Label, write func(length int) (won bool, _ error)) (Label, error) {
	if err := r.Admit(dispatch.Changes); err != nil { // An attempt at a name that is taken is recorded too.
		return Label{}, err
	}
	var measured docs.Text
	doc := original.Doc
	prepared := beside(func() (err error) {
		original.Range = &docs.Range{}
		if measured, err = docs.ReadOp.Do(r, original); err == nil && measured.Length >= largeCopy {
			_, err = docs.ExpectLargeOp.Do(r, doc)
		}
		if err == nil {
			_, err = docs.CreateOp.Do(r, doc+labelIndexSuffix)
		}
		return err
	})
	// What is found counts first, so that a retry succeeds even when its version has grown too old to read.
	named, err := Read(r, doc, wanted.Name, false)
	if unprepared := prepared(); problem.Has(err, problem.NoSuchVersion) {
		if unprepared != nil {
			return Label{}, unprepared
		}
		if won, err := write(measured.Length); err != nil {
			return Label{}, err
		} else if won {
			return wanted, nil
		}
		if named, err = Read(r, doc, wanted.Name, false); problem.Has(err, problem.NoSuchVersion) {
			err = problem.New(problem.Behind, "someone else is taking this name: ask again")
		}
	}
	if err != nil {
		return Label{}, err
	}
	if named.Version != wanted.Version { // It may have been kept as a rival, and only the whole says so.
		if named, err = Read(r, doc, wanted.Name, true); err != nil {
			return Label{}, err
		}
	}
	for _, kept := range append(named.Rivals, named.Copy) {
		if kept.Version == wanted.Version {
			return kept.Label, nil
		}
	}
	return Label{}, problem.New(problem.NameTaken, "%s already names another version: choose a new name", wanted.Name)
}

// copyVersion costs its author what a paste of the same text would.
func (k *Keeper) copyVersion(r *dispatch.Request, caller string, original docs.Read, length int, l Label) (won bool, _ error) {
	if length > k.bodies.Largest() {
		return false, k.TooLarge()
	}
	if !k.bodies.Take(caller, length) {
		return false, heavy.ErrNoRoomForBody
	}
	defer k.bodies.Give(caller, length)
	whole, err := docs.ReadOp.Do(r, original)
	if err != nil {
		return false, err
	}
	return write(r, original.Doc, l, whole.Text)
}

// TooLarge refuses a text that this node lacks the memory to copy.
func (k *Keeper) TooLarge() error {
	return problem.New(problem.TooLarge, "this node has the memory to name a version of up to %d characters: have the operator raise --memory", k.bodies.Largest())
}

// write reports whether it is sure to have taken the name. Otherwise a rival may have.
func write(r *dispatch.Request, doc string, l Label, text string) (won bool, _ error) {
	line, err := json.Marshal(storedLabel{l, len(text)})
	if err != nil {
		return false, err
	}
	// The attempt comes before the text, so that any site that has this copy also knows that the name was tried.
	attempted := beside(func() error {
		return addToIndex(r, doc, indexLine{Label: l, Time: time.Now().UTC().Truncate(time.Millisecond)})
	})
	hidden := doc + versionSeparator + l.Name
	created, err := docs.CreateOp.Do(r, hidden)
	if err := attempted(); err != nil {
		return false, err
	}
	var ack docs.Ack
	if err == nil {
		ack, err = prepend(r, hidden, created.Version, versionEdit, l.Author, string(line)+"\n"+text)
	}
	switch {
	case problem.Has(err, problem.IDReused):
		return false, nil
	case problem.Has(err, problem.NoSuchDocument): // The copy has been erased, by itself or with its document.
		if err := checkExists(r, doc); err != nil {
			return false, err
		}
		return false, problem.New(problem.NameTaken, "%s named a version that has been deleted, and cannot be used again: choose a new name", l.Name)
	case err != nil:
		return false, err
	}
	// Without this line, a listing only has to load the copy. So it does not matter if the time runs out.
	_ = addToIndex(r, doc, indexLine{Label: l, Written: true})
	return !ack.Duplicate, nil
}

// prepend writes to one of the system's own documents. The author is charged for the time.
func prepend(r *dispatch.Request, doc, base, id, author, text string) (docs.Ack, error) {
	return docs.EditInTimeOp.Do(r, docs.Edit{Doc: doc, ID: id, Base: base, Author: docs.Author{Name: author}, Patches: []docs.Patch{{Insert: text}}})
}

// Labels has no pages, and a document may have tens of thousands. So each caller's lists are made one at a time.
func (k *Keeper) Labels(r *dispatch.Request, caller, doc string) (labels []Dated, err error) {
	if caller != "" {
		ctx, cancel := r.Deadline()
		defer cancel()
		freeSlot, err := k.lists.Take(ctx, caller)
		if err != nil {
			return nil, err
		}
		defer freeSlot()
	}
	indexed := sync.OnceValues(func() (map[string]Label, map[Label]time.Time) { return indexedLabels(r, doc) })
	for hidden, err := range eachCopy(r, doc) {
		if err != nil {
			return nil, err
		}
		name := strings.TrimPrefix(hidden, doc+versionSeparator)
		sure, times := indexed()
		if l, known := sure[name]; known {
			labels = append(labels, Dated{l, times[l]})
			continue
		}
		version, err := Read(r, doc, name, false)
		if err == nil {
			labels = append(labels, Dated{version.Label, times[version.Label]})
		} else if !problem.Has(err, problem.NoSuchVersion) {
			return nil, err
		}
	}
	return labels, nil
}

// Each yields a document's named versions, with their texts.
func Each(r *dispatch.Request, doc string) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		for hidden, err := range eachCopy(r, doc) {
			var version Version
			if err == nil {
				// A plain text would be kept a while for other readers, at this one's expense. One with its passages is not.
				version, err = readCopy(r, doc, strings.TrimPrefix(hidden, doc+versionSeparator), docs.Read{Doc: hidden, Passages: true})
			}
			if !problem.Has(err, problem.NoSuchVersion) && !yield(version, err) {
				return
			}
		}
	}
}

func eachCopy(r *dispatch.Request, doc string) iter.Seq2[string, error] {
	return docs.Each(r, docs.ListQuery{Prefix: doc + versionSeparator, Limit: docs.UsualPage})
}

// checkExists finds a document without loading its text.
func checkExists(r *dispatch.Request, doc string) error {
	_, err := admin.SettingOp.Do(r, admin.SettingQuery{Doc: doc, Kind: setting.LegalHold, Fresh: true})
	return err
}

// Delete erases the copy. The index of labels holds no text, and speaks only for copies that exist.
func Delete(r *dispatch.Request, doc, name string, fence admin.Fence) error {
	if err := checkExists(r, doc); err != nil {
		return err
	}
	_, err := admin.EraseOp.Do(r, admin.Erasure{Doc: doc + versionSeparator + name, Fence: fence})
	if problem.Has(err, problem.NoSuchDocument) {
		return noSuchVersion(doc, name)
	}
	return err
}
