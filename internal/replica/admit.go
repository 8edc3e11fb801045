package replica

import (
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/text"
)

// maxDocument is in code points. It keeps one client from exhausting every site's memory.
const maxDocument = 256 << 20

var (
	errNoDocument = problem.New(problem.NoSuchDocument, "there is no such document: create it with PUT")
	errForged     = problem.New(problem.BadRequest, "that is not a version of this document: use one from a read, an acknowledgement or a watch")
	errTooOld     = problem.New(problem.VersionTooOld, "that version is too old: read again, and redo the edit on the newer text")
	errReused     = problem.New(problem.IDReused, "this ID was used for a different edit: retry with exactly the same request, or use a new ID")
	errTooLarge   = problem.New(problem.TooLarge, "the document would grow beyond %d characters: split it", maxDocument)
)

// try admits an edit. The order matters: a retry is recognised before anything can refuse it for good.
func (edit *Edit) try(r *Replica, c *call) *problem.Error {
	if r.swamped() {
		return r.refuse(c, errOverloaded)
	}
	if r.travelling(c) {
		return errTravelling
	}
	d := r.doc(edit.Doc)
	if d == nil {
		return r.refuseOnceFresh(c, errNoDocument)
	}
	named, ok := r.seal.parse(edit.Doc, edit.Base)
	if !ok {
		return r.refuse(c, errForged)
	}
	base := named.Vector
	if c.key == 0 {
		if r.prepare(c, edit, base) {
			return errTravelling
		}
		c.key = r.seal.key(edit, base)
	}
	if known, why := r.recognise(c, d, edit); known {
		return why
	}
	drafts := edit.Hold == "" && d.admits(base) && r.mayDraft()
	if why, wait := r.unwritable(); why != nil && !drafts {
		return r.awaitWritable(c, why, wait)
	}
	switch {
	case r.astray(d, named):
		return r.refuseOnceFresh(c, errGivenUp)
	case !d.text.Version().Includes(base):
		return errBehind
	case !d.admits(base):
		return r.refuseOnceFresh(c, errTooOld) // another site may just have applied it
	}
	if why := checkRange(d.text.Len(base), d.text.Len(d.text.Version()), edit.Patches); why != nil {
		return r.refuse(c, why)
	}
	if r.sendAhead(c.payload) {
		return errTravelling
	}

	e := &entry{kind: kindEdit, doc: d.name, id: edit.ID, call: c, edit: text.Edit{
		Site: r.config.Site, Base: base, Seen: d.text.Version(), Key: c.key, Author: edit.Author, Patches: edit.Patches,
	}}
	if edit.Tokens == 0 && edit.Hold == "" {
		r.append(e)
		return nil
	}
	return r.pay(e, pool.Request{Kind: pool.Charge, Tokens: edit.Tokens, Hold: edit.Hold})
}

// swamped reports whether committed entries arrive faster than they can be applied. Every site
// applies all of them, so each can tell from its own backlog that all must admit fewer.
func (r *Replica) swamped() bool {
	return r.backlog() > r.config.Tuning.MaxBacklog && r.couldWrite
}

// recognise answers a call whose ID is in use, or has it wait until that can be told.
func (r *Replica) recognise(c *call, d *document, edit *Edit) (known bool, why *problem.Error) {
	id, content := edit.ID, contentOf(c.key, edit.Tokens)
	key, applied, same := claim{d.name, id}, false, false
	for held := r.claims[key]; held != nil; held = held.next {
		sound := held.applied && r.vouchedFor(held.dot)
		if !sound && held.content == content {
			// It may yet be cut or voided. A 409 now could be followed by this very edit's being applied.
			why = errUncommitted
		}
		known, applied, same = true, applied || held.applied, same || sound && held.content == content
	}
	if !applied && !d.writers.surelyNew(id) || applied && !same {
		if !r.backfilled() {
			return true, errBackfilling
		}
		inArchive, sameInArchive := r.archivedID(key, content)
		applied, same = applied || inArchive, same || sameInArchive
	}
	switch {
	case same && c.recalled && r.claims.payer(key) == nil && edit.Tokens > 0:
		return true, r.refuse(c, errRejoining) // It is no duplicate, but a snapshot has overtaken its receipt.
	case same:
		ack := acknowledgement(r.claims.payer(key), !c.recalled)
		ack.Version = r.version(d)
		return true, r.answer(c, ack)
	case applied && why == nil && (!r.logs.Open() || r.view.PromisedLater()):
		return true, errUncommitted // this very edit, voided or drafted, may yet be kept by the next epoch
	case applied && why == nil:
		return true, r.refuseOnceFresh(c, errReused) // a meeting without this site may have kept both
	case known && r.health.Heard() == 0:
		return true, r.refuse(c, errUncommitted)
	case known:
		return true, errUncommitted
	}
	return false, nil
}

// acknowledgement tells what was charged, if that is still in memory.
func acknowledgement(payer *receipt, duplicate bool) Answer {
	if payer == nil {
		return Answer{Duplicate: duplicate}
	}
	return Answer{Duplicate: duplicate, Tokens: payer.op.Tokens, Day: payer.op.Day, DayKnown: payer.op.IsCharge()}
}

func checkRange(length, newest int, patches []text.Patch) *problem.Error {
	growth := 0
	for _, p := range patches {
		if p.At > length || p.Delete > length-p.At {
			return problem.New(problem.OutOfRange, "a patch reaches past the end of the base text, which has %d characters: "+
				"count offsets in code points of that version", length)
		}
		growth += len(p.Insert)
	}
	if growth > 0 && newest+growth > maxDocument {
		return errTooLarge
	}
	return nil
}

func (create *Create) try(r *Replica, c *call) *problem.Error {
	if d := r.doc(create.Doc); d != nil {
		return r.answer(c, Answer{Version: r.version(d), Duplicate: true})
	}
	if why, wait := r.unwritable(); why != nil {
		return r.awaitWritable(c, why, wait)
	}
	r.append(&entry{kind: kindCreate, doc: create.Doc, call: c})
	return nil
}
