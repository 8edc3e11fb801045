package dedup

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// ErrOvertaken means that the sums have charges which were not final when the Ledger was made. Nothing was visited: ask for a new one.
var ErrOvertaken = errors.New("the sums are newer than this ledger")

// Documents is a range of names. Its end may come nearer as it is read. The zero value has every name.
type Documents struct {
	First  string
	IsPast func(doc string) bool // the end
}

func (d Documents) isPast(doc string) bool { return d.IsPast != nil && d.IsPast(doc) }

func (c Charge) document() string {
	doc, _, _ := strings.Cut(cmp.Or(c.Debt, c.Doc), "\n")
	return doc
}

// Sums visits sums that add up to some documents' rows. Several may be Alike. Its time follows the number of their spenders, and not of charges.
func (l *Ledger) Sums(docs Documents, visit func(Sum) error) error {
	return l.readSums(func(s sumReader) error {
		if err := s.each(byDocument, docs, visit); err != nil || docs.First != "" || docs.isPast("") {
			return err
		}
		return s.givenUp(visit)
	})
}

// SumsBySpender visits sums that add up to all the ledger's rows, but that need not say which documents those are in.
func (l *Ledger) SumsBySpender(visit func(Sum) error) error {
	return l.readSums(func(s sumReader) error { return l.withGivenUp(s.fewest, visit) })
}

// Only visits some rows, each as a sum. Its time follows the number of charges.
func (l *Ledger) Only(wanted func(Charge) bool, visit func(Sum) error) error {
	return l.Each(func(c Charge) error {
		if !wanted(c) {
			return nil
		}
		return visit(c.alone())
	})
}

type sumReader struct {
	*Ledger
	disk   kv.Reader
	summed [levels]mesh.Vector
}

func (l *Ledger) readSums(read func(sumReader) error) error {
	disk := l.tables.Disk.View()
	defer disk.Close()
	summed, err := l.tables.readSummed(disk)
	if err != nil {
		return err
	}
	if !l.archived.Includes(summed[byDocument].Join(summed[bySpender])) {
		return ErrOvertaken
	}
	return read(sumReader{l, disk, summed})
}

func (s sumReader) fewest(visit func(Sum) error) error {
	if s.summed[bySpender].Includes(s.summed[byDocument]) {
		return s.each(bySpender, Documents{}, visit)
	}
	return s.each(byDocument, Documents{}, visit)
}

// givenUp visits only what was spent beyond the rows, which is in no document.
func (s sumReader) givenUp(visit func(Sum) error) error {
	left := s.spent
	if left == 0 {
		return nil
	}
	if err := s.fewest(func(sum Sum) error { left -= sum.Tokens; return nil }); err != nil || left <= 0 {
		return err
	}
	return visit(Charge{Tokens: left}.alone())
}

func (s sumReader) each(l level, docs Documents, visit func(Sum) error) (err error) {
	day := kv.Table(s.tables.sumsOf(l).Key(uint64(s.date)))
	for from := []byte(day); from != nil; {
		if from, err = s.scan(day, from, docs, visit); err != nil {
			return err
		}
	}
	return s.eachAfter(s.disk, s.summed[l], func(c Charge) error {
		if doc := c.document(); doc < docs.First || docs.isPast(doc) {
			return nil
		}
		return visit(c.alone())
	})
}

// scan visits rows until one is of another document, and returns the key from which there may be more.
// A key has the length of its document's name, or of its debt, before that. So the names are in order among keys of one length.
func (s sumReader) scan(day kv.Table, from []byte, docs Documents, visit func(Sum) error) (next []byte, failure error) {
	err := s.disk.Scan(from, day.End(), func(key, row []byte) bool {
		r := wire.NewReader(key[len(day):])
		t, damage := readTotal(row)
		sum := Sum{Charge{Doc: r.Text(), ID: r.Text(), Debt: r.Text(), Model: r.Text(), Tokens: t.tokens}, t.charges, t.money}
		if sum.Counts = t.counts; len(r.Rest()) > 0 {
			sum.Matter, sum.For = r.Text(), r.Text()
		}
		switch failure = errors.Join(damage, damagedSums(r.End())); {
		case failure != nil:
		case sum.document() < docs.First:
			if first := append(beforeName(day, sum.Charge), docs.First...); bytes.Compare(first, key) > 0 {
				next = first
			}
		case docs.isPast(sum.document()):
			next = kv.After(beforeName(day, sum.Charge))
		default:
			failure = visit(sum)
		}
		return failure == nil && next == nil
	})
	return next, errors.Join(err, failure)
}

// beforeName is the part of a sum's key that precedes its document's name.
func beforeName(day kv.Table, c Charge) []byte {
	key := wire.Writer(slices.Clone(day))
	if key.Count(len(c.Doc)); c.Doc == "" {
		key.Text(c.ID)
		key.Count(len(c.Debt))
	}
	return key
}
