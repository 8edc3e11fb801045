package word

import (
	"context"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Each file of a negotiation is a hidden document beside its own, named by its hash. So it lies in the same shard and is erased with that,
// but takes no memory while it is not wanted. It is written before the step that names it.
const fileSeparator = "~f~"

func (o *Ops) keepFile(ctx context.Context, doc string, file []byte) (name string, err error) {
	p := sheet.NewPlan(sheet.Empty(), "", 0)
	vocab.SetPackage(p, "", file)
	name = hashOf(file)
	_, err = o.importHere(ctx, importing{Doc: doc + fileSeparator + name, Author: docs.Author{Name: doc + fileSeparator}, Values: p.Emit(text.Editing).Values})
	if problem.Has(err, problem.Exists) {
		err = nil
	}
	return name, err
}

func (o *Ops) readFile(ctx context.Context, doc, name string) ([]byte, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(doc), &replica.Read{Doc: doc + fileSeparator + name, Brief: true})
	if err != nil {
		return nil, node.InTime(err)
	}
	defer a.Reading.Text.Release()
	return vocab.Package(sheet.At(a.Reading.Text, a.Reading.At), ""), nil
}

// beginReading reads a file while its caller does something else. The caller must wait for it, and may do so more than once.
func beginReading(ctx context.Context, memory *allowance, file func() ([]byte, error)) (wait func() (*docx.Reading, error)) {
	wait = sync.OnceValues(func() (reading *docx.Reading, _ error) {
		err := problem.Surviving(func() error {
			bytes, err := file()
			if err == nil {
				reading, err = docx.Read(ctx, bytes, memory.reserve)
			}
			return err
		})
		return reading, err
	})
	go wait()
	return wait
}

// An allowance is the memory of a request that reads and writes files at once. Its estimates are for different moments, so it
// lets them add up to what heavy.Work.WithStructure does.
type allowance struct {
	mutex          sync.Mutex
	loan           heavy.Loan
	asked, largest int
}

func (o *Ops) allowance(caller string) *allowance {
	return &allowance{loan: o.work.Loan(caller), largest: o.node.Answers().Largest()}
}

func (a *allowance) reserve(bytes int) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.asked += bytes; a.asked > 4*a.largest {
		return problem.New(problem.TooLarge, "this node lacks the memory to compare these Word files: split the document, or have the operator raise --memory")
	}
	if a.loan.Held() == a.largest {
		return nil
	}
	return a.loan.Raise(min(a.asked, a.largest))
}

func (a *allowance) repay() { a.loan.Repay() }

// TurnFile asks for the file that a turn sent.
type TurnFile struct{ Doc, Turn, Caller string }

// turnFileHere needs to be fresh only to say that there is no such turn.
func (o *Ops) turnFileHere(ctx context.Context, q TurnFile) (file WordFile, err error) {
	var turn step
	for _, fresh := range []bool{false, true} {
		file.Of, err = o.docs.WithReading(ctx, docs.Choice{Doc: q.Doc, Fresh: fresh, Caller: q.Caller}, func(_ context.Context, r *replica.Reading) (err error) {
			turn, err = negotiationOf(r).turn(q.Turn)
			return err
		})
		if !problem.Has(err, problem.NotFound) {
			break
		}
	}
	if file.Of.Version = turn.Version; err == nil {
		file.Bytes, err = o.readFile(ctx, q.Doc, turn.File)
	}
	return file, o.work.KeepPage(ctx, q.Caller, &file, err)
}
