package dedup

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/job/jobtest"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

var expirySeeds = flag.Uint64("seeds", 6, "how many random years to play")

const (
	day        = 24 * time.Hour
	poolDay    = 8 * time.Hour
	ledgerKept = 20 * day
	baseUsable = 3 * day
)

// A firm is three archives of the same edits, and all that is true of those.
type firm struct {
	*testing.T
	random *rand.Rand
	jobs   jobtest.Queue
	sites  [mesh.Sites]*site
	skew   [mesh.Sites]time.Duration
	age    time.Duration

	edits   []*pastEdit
	byDoc   map[string][]*pastEdit
	ledgers map[pool.Day]map[Charge]bool
	counts  map[string]int // by document and writer
	lasting float64        // the share of the edits whose records never expire
}

type pastEdit struct {
	Record
	at time.Duration
}

func newFirm(t *testing.T, seed uint64, blockRecords int) *firm {
	f := &firm{T: t, random: rand.New(rand.NewPCG(seed, 0)), byDoc: map[string][]*pastEdit{}, ledgers: map[pool.Day]map[Charge]bool{}, counts: map[string]int{}}
	for i := range f.sites {
		f.sites[i] = newSite(t, &f.jobs)
		config := &f.sites[i].config
		config.BlockRecords, config.ReplyBytes, config.Tables.Unusable = blockRecords, 600, f.unusable
		config.Now = func() mesh.Instant { return mesh.Instant(f.age) }
	}
	return f
}

func (f *firm) now() time.Time { return time.Unix(1.8e9, 0).Add(f.age) }

// usableFor is how long a document's versions stay so.
func usableFor(doc string) time.Duration {
	if doc == "busy" {
		return 0
	}
	return baseUsable
}

func (f *firm) unusable(doc string) (uint64, error) {
	edits := f.byDoc[doc]
	for len(edits) > 0 && f.age-edits[len(edits)-1].at < usableFor(doc) {
		edits = edits[:len(edits)-1]
	}
	return uint64(len(edits)), nil
}

func (f *firm) edit() {
	origin, doc := mesh.Site(f.random.IntN(mesh.Sites)), []string{"busy", "quiet"}[f.random.IntN(2)]
	e := &pastEdit{Record{Key: Key{doc, fmt.Sprintf("%x", f.random.Uint64())}, Content: f.random.Uint32(), Site: origin, Seq: f.sites[0].applied[origin] + 1}, f.age}
	if writer := fmt.Sprint(doc, origin); f.random.IntN(2) == 0 {
		f.counts[writer] += 2 // The odd numbers are never used.
		e.ID = fmt.Sprint(writer, ":", f.counts[writer])
	}
	if f.random.Float64() >= f.lasting {
		e.Number = uint64(len(f.byDoc[doc]) + 1)
	}
	if today := pool.DayAt(f.now(), poolDay); f.random.IntN(3) == 0 {
		e.Op = chargeOf(1 + f.random.Int64N(500))
		if e.Op.Day = today; f.ledgers[today] == nil {
			f.ledgers[today] = map[Charge]bool{}
		}
		f.ledgers[today][Charge{Doc: doc, ID: e.ID, Tokens: e.Op.Tokens}] = true
	}
	f.edits, f.byDoc[doc] = append(f.edits, e), append(f.byDoc[doc], e)
	for _, s := range f.sites {
		r := new(e.Record)
		s.applied[origin]++
		s.recent.Add(r)
		s.recent.Apply(r)
	}
}

// work makes some edits, and lets time pass. The sites cut their blocks in different places, and thin them at different times.
func (f *firm) work(edits int, passing time.Duration) {
	for range edits {
		f.edit()
		s := f.anySite()
		s.Advance(s.applied, f.sites[0].archived.Meet(f.sites[1].archived).Meet(f.sites[2].archived))
		f.jobs.Run(f)
	}
	for _, passing := range []time.Duration{time.Hour, passing - time.Hour} {
		f.age += passing
		f.expire(f.anySite())
	}
}

func (f *firm) anySite() *site { return f.sites[f.random.IntN(mesh.Sites)] }

func (f *firm) expire(s *site) {
	keep := Retention{IDs: day, Ledger: ledgerKept, Period: poolDay}
	keep.Earliest, keep.Latest = f.now().Add(min(f.skew[0], f.skew[1], f.skew[2])), f.now().Add(max(f.skew[0], f.skew[1], f.skew[2]))
	for s.Expire(keep); f.jobs.Run(f); {
		s.Expire(keep)
	}
}

func (f *firm) restart(s *site, disk *kvtest.Disk) {
	var err error
	s.config.Tables.Disk = disk
	if s.Archive, err = OpenArchive(s.config, &s.recent); err != nil {
		f.Fatal(err)
	}
}

func (s *site) disk() *kvtest.Disk { return s.config.Tables.Disk.(*kvtest.Disk) }

// refill gives a site an old or a blank disk, and a snapshot. Each piece of its backfill comes from either other site, and it restarts now and then.
func (f *firm) refill(i int, disk *kvtest.Disk) {
	s := f.sites[i]
	anotherSite := func() *site { return f.sites[(i+1+f.random.IntN(2))%mesh.Sites] }
	var snapshot wire.Writer
	anotherSite().recent.Write(&snapshot)
	s.recent = Recent{}
	s.recent.Read(wire.NewReader(snapshot))
	for f.restart(s, disk); !s.Backfilled(); {
		if s.peer = anotherSite(); !s.peer.archived.Includes(s.recent.evicted) {
			continue // Archive.donors passes over such a site.
		}
		f.checkID(s, f.edits[f.random.IntN(len(f.edits))])
		for s.Backfill(); f.jobs.Run(f); {
		}
		if f.random.IntN(8) == 0 {
			f.restart(s, disk)
		}
	}
}

// checkID reports whether the edit's content is forgotten.
func (f *firm) checkID(s *site, e *pastEdit) bool {
	lookUp := func(id string, content uint32) (known, same bool) {
		s.Lookup(Key{e.Doc, id}, content, s.applied)
		s.StartLookups()
		f.jobs.Run(f)
		known, same, sure := s.Lookup(Key{e.Doc, id}, content, s.applied)
		if !sure {
			f.Fatalf("%s cannot be looked up", id)
		}
		return known, same
	}
	if s.recent.Payer(e.Key) != nil {
		return false
	}
	s.lookups = lookups{}
	_, isRetry := lookUp(e.ID, e.Content)
	known, anyMatches := lookUp(e.ID, e.Content+1)
	row, low := rowOf(e.Key)
	forgotten := !isRetry || anyMatches
	if age := f.age - e.at; forgotten && (e.Number == 0 || age < max(day, usableFor(e.Doc))) {
		f.Fatalf("%v, with the number %d, is forgotten after %v", e.Key, e.Number, age)
	}
	if known != isRetry || row.counted && !known {
		f.Fatalf("the retry of %v is not recognised", e.Key)
	}
	if unused := fmt.Sprint(row.writer, ":", row.block<<8+uint64(low)+1); row.counted {
		if known, _ := lookUp(unused, 0); known {
			f.Fatalf("%s was never used, and is known", unused)
		}
	}
	return forgotten
}

// checkLedger reports whether the day's has expired.
func (f *firm) checkLedger(l *Ledger, d pool.Day) bool {
	rows, unsummed := map[Charge]bool{}, int64(0)
	err := errors.Join(l.Each(func(c Charge) error {
		rows[c], unsummed = !rows[c], unsummed+c.Tokens
		return nil
	}), l.Sums(Documents{}, func(s Sum) error {
		unsummed -= s.Tokens
		return nil
	}))
	age := f.now().Sub((d + 1).Start(poolDay))
	if errors.Is(err, ErrExpired) && age >= ledgerKept {
		return true
	}
	if err != nil && !errors.Is(err, ErrOvertaken) || err == nil && unsummed != 0 || !maps.Equal(rows, f.ledgers[d]) {
		f.Fatalf("after %v a ledger has %d rows of %d, and %d tokens beyond its sums: %v", age, len(rows), len(f.ledgers[d]), unsummed, err)
	}
	return false
}

// checkAll gives the shares of the contents and of the ledgers that have expired.
func (f *firm) checkAll(s *site) (contents, ledgers float64) {
	for _, e := range f.edits {
		if f.checkID(s, e) {
			contents++
		}
	}
	for d := range f.ledgers {
		expired := f.checkLedger(s.Ledger(d, pool.Totals{}), d)
		if expired != s.Expired(d) {
			f.Fatalf("the disk says that a ledger's expiry is %v, and the archive does not", expired)
		}
		if expired {
			ledgers++
		}
	}
	return contents / float64(len(f.edits)), ledgers / float64(len(f.ledgers))
}

func TestNothingExpiresEarlyInAYearOfRestartsRefillsAndWrongClocks(t *testing.T) {
	for seed := range *expirySeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFirm(t, seed, []int{2, 8, 64}[seed%3])
			f.lasting = 0.05
			var oldDisks [mesh.Sites]*kvtest.Disk
			for f.age < 365*day {
				d := pool.DayAt(f.now().Add(-time.Duration(f.random.Int64N(int64(ledgerKept+3*day)))), poolDay) - 1
				begunEarlier := f.anySite().Ledger(d, pool.Totals{})
				f.work(1+f.random.IntN(4), time.Duration(2+f.random.IntN(24))*time.Hour)
				f.checkLedger(begunEarlier, d)
				for _, e := range f.edits[max(len(f.edits)-15, 0):] {
					f.checkID(f.anySite(), e)
				}
				switch i := f.random.IntN(mesh.Sites); f.random.IntN(60) {
				case 0:
					f.refill(i, kvtest.NewDisk())
				case 1, 2:
					oldDisks[i] = f.sites[i].disk().Clone()
				case 3:
					if oldDisks[i] != nil {
						f.refill(i, oldDisks[i].Clone())
					}
				case 4, 5, 6:
					f.restart(f.sites[i], f.sites[i].disk())
				case 7, 8: // The third clock is always right.
					f.skew[i%2] = time.Duration(f.random.IntN(61)-30) * day
				case 9, 10, 11, 12:
					f.skew = [mesh.Sites]time.Duration{}
				}
			}
			for _, s := range f.sites {
				if contents, ledgers := f.checkAll(s); contents < 0.6 || ledgers < 0.6 {
					t.Errorf("only %.2f of the contents have expired, and %.2f of the ledgers", contents, ledgers)
				}
			}
		})
	}
}

func TestTheDiskLevelsOff(t *testing.T) {
	t.Parallel()
	f := newFirm(t, 1, 64)
	bytesAfter := func(age time.Duration) (bytes int) {
		for f.age < age {
			f.work(20, poolDay)
		}
		for _, s := range f.sites {
			f.age += time.Hour
			f.expire(s)
			s.disk().Scan(nil, []byte{0xff}, func(key, value []byte) bool {
				bytes += len(key) + len(value)
				return true
			})
		}
		return bytes / mesh.Sites
	}
	early, edits := bytesAfter(2*ledgerKept), len(f.edits)
	late := bytesAfter(365 * day)
	edits = len(f.edits) - edits
	t.Logf("%d bytes, and %d after %d more edits", early, late, edits)
	if late-early > edits/2 { // Half of them have counted IDs, with as many gaps. Each of those takes a bit in a row and in a block, and a share of their keys.
		t.Errorf("the disk has grown from %d bytes to %d, with %d edits", early, late, edits)
	}
	f.refill(0, kvtest.NewDisk())
	f.checkAll(f.sites[0])
}

// A site that has forgotten an ID may admit it again, while another still has the first record.
func TestAnIDThatIsUsedAgainOutlivesItsFirstRecord(t *testing.T) {
	first, second := &Record{Content: 7}, &Record{Content: 7}
	change := rowChange{forgotten: appendID(nil, 0, first)}
	if row := change.apply(appendID(appendID(nil, 0, first), 0, second)); len(row) != idBytes {
		t.Errorf("the row is left as %v", row)
	}
}
