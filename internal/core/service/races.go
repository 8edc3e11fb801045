package service

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/race"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Every site checks a document's races, and keeps them until its text lists all that they have cost: see package race.
// So any one site is enough. The deciding site logs the list at once, and the others only if that does not come.

const (
	// checkEvery lets the races of a busy document gather, since each check freezes its text.
	checkEvery = 20 * time.Millisecond
	// Each check also looks at the head of every leaf. The next waits so many times as long, up to longestCheck.
	restsPerPass = 40
	// longestCheck ends a job between two races. If that would leave over mostBehind, it lists without comparing, up to longestHurried.
	longestCheck, longestHurried = 250 * time.Millisecond, 2 * time.Second
	mostBehind                   = 5000
	// leaveToDecider is well over the time that its list takes to come, and less than a read waits.
	leaveToDecider = time.Second
	// retryAfterFault spaces the checks of a text that cannot even be given a list. Its races stay open.
	retryAfterFault = 10 * time.Second
)

var errChecking = problem.New(problem.Behind,
	"this site is still checking whether a rewrite has dropped some formatting: try again, or at another site")

// raceCheck is the work on one document's races.
type raceCheck struct {
	doc     string
	atLeast *mesh.Vector // that the text must include for the next job
	nextAt  mesh.Instant // when that may start
	inJob   bool
	foundAt mesh.Moment // since when the first open race has cost something that is not listed
	found   checked     // by the last one, until that has been logged
	logged  string      // the ID of this site's last list, until that has been applied or cut
}

// noteMerged tells the other sites what formatting an edit's planner has answered for, if the edit would otherwise be a race.
func (s *Service) noteMerged(e *entry.Entry, d *document.Document, merged mesh.Vector) {
	if merged != (mesh.Vector{}) && d.MayHaveMissedFormatting(&e.Edit) && s.config.Format.On().Has(wire.Extensions) {
		e.SetMerged(merged.Meet(e.Edit.Seen))
	}
}

func (s *Service) checkRaces() {
	for _, doc := range s.state.Docs.TakeRaced() {
		if !slices.ContainsFunc(s.raceChecks, func(x *raceCheck) bool { return x.doc == doc }) {
			s.raceChecks = append(s.raceChecks, &raceCheck{doc: doc})
		}
	}
	if len(s.raceChecks) > 0 && s.config.Log.Serving() {
		s.raceChecks = slices.DeleteFunc(s.raceChecks, s.advanceCheck)
	}
}

func (s *Service) advanceCheck(x *raceCheck) (done bool) {
	if x.inJob || !s.state.Docs.Current(x.doc, s.state) {
		return false
	}
	d := s.state.Docs.Get(x.doc)
	if d == nil || len(d.Races()) == 0 {
		return true
	}
	if x.found.lists != nil && s.mayList(x) && d.Admits(x.found.base) {
		s.logLists(x, d)
	}
	if s.now() < x.nextAt || x.found.lists != nil && x.found.base == d.Version() {
		return false
	}
	if x.logged != "" && s.config.Log.AwaitsOwn(func(e *entry.Entry) bool { return e.Edit.ID == x.logged }) {
		return false
	}
	x.logged, x.found = "", checked{}
	if x.atLeast == nil {
		x.atLeast = new(d.Version())
	}
	t, err := s.state.Docs.Text(d, *x.atLeast)
	if t != nil {
		t, err = s.state.Docs.TextForBase(d, d.OldestRaced().Join(t.Watermark()))
	}
	if t != nil {
		s.startCheck(x, d, t.Freeze())
	}
	return err != nil // A read that waits for them will ask again.
}

func (s *Service) mayList(x *raceCheck) bool {
	return s.mayDecide() || s.config.Log.Writable() && s.now().Since(x.foundAt) >= leaveToDecider
}

func (s *Service) startCheck(x *raceCheck, d *document.Document, frozen *text.Frozen) {
	x.inJob, x.atLeast = true, nil
	state, resources, races, oldest := s.state, s.config.Resources, d.Races(), d.OldestRaced()
	s.config.Start(job.Compute, func() job.Result {
		defer frozen.Release()
		result := checkIn(frozen, races, oldest, resources)
		return job.Result{Then: func() {
			for payer, cost := range result.costs {
				resources.ChargeAside(payer, cost, s.now())
			}
			if result.faults != nil && resources.LogFault != nil {
				resources.LogFault(x.doc, "checking raced formatting", result.faults)
			}
			if s.state == state { // A snapshot brings its own races.
				s.finishCheck(x, result)
			}
		}}
	})
}

// checked is the result of a job.
type checked struct {
	base   mesh.Vector    // the text's version
	lists  []*text.Values // of the edits that list what it found
	ended  mesh.Vector    // whose races have cost nothing that the text does not list
	costs  map[string]time.Duration
	rest   time.Duration // before the next
	faults error
}

// checkIn ends a race only if its check has run to its end. Unsound structure must neither end the node nor pass for a clean race.
func checkIn(frozen *text.Frozen, races []document.Race, oldest mesh.Vector, resources *document.Resources) checked {
	result := checked{base: frozen.Version(), costs: map[string]time.Duration{}, rest: retryAfterFault}
	err := document.Contain(func() error {
		check, began, through := race.NewCheck(frozen), resources.Stopwatch(), frozen.Version()
		result.faults = document.Contain(func() error { check.Expect(races[0], oldest); return nil })
		pass := resources.Stopwatch() - began
		for i, r := range races {
			if !through.Includes(r.After()) {
				break
			}
			check.Measure = func(work func()) {
				_, cost := resources.Measure(work)
				result.costs[r.Payer] += cost
			}
			if err := document.Contain(func() error { check.Add(r); return nil }); err != nil {
				result.faults = cmp.Or(result.faults, err)
				check.AddUnknown(r)
			}
			if !check.HasFound() {
				result.ended = r.After()
			}
			switch took := resources.Stopwatch() - began - pass; {
			case check.IsFull() || took > longestHurried:
				through = r.After()
			case took > longestCheck && len(races)-i > mostBehind:
				check.Hurry()
			case took > longestCheck:
				through = r.After()
			}
		}
		result.lists, result.faults = check.Lists(through), cmp.Or(result.faults, check.Fault)
		result.rest = min(max(checkEvery, restsPerPass*pass), longestCheck)
		return nil
	})
	result.faults = errors.Join(result.faults, err)
	return result
}

func (s *Service) finishCheck(x *raceCheck, result checked) {
	x.inJob, x.nextAt, x.found = false, s.now().Add(result.rest), result
	s.Wake()
	if d := s.state.Docs.Get(x.doc); d != nil && s.state.Docs.EndRaces(d, result.ended) || result.lists == nil {
		x.foundAt = mesh.Moment{}
	}
	if result.lists != nil && x.foundAt.IsZero() {
		x.foundAt = mesh.At(s.now())
	}
}

// logLists leaves the races as they are. The next check ends them, if it finds these edits in the text.
func (s *Service) logLists(x *raceCheck, d *document.Document) {
	for _, values := range x.found.lists {
		edit := Edit{Doc: x.doc, ID: review.UniqueID(review.Listed, "", s.config.Random()), Values: values}
		s.config.Log.Append(s.entryOf(&call{key: s.signer.key(&edit, x.found.base)}, d, &edit, x.found.base))
		x.logged = edit.ID
	}
	x.found, x.foundAt = checked{}, mesh.Moment{}
}

// awaitsRaces reports whether any that a document had when a read first came to this are still open.
func (s *Service) awaitsRaces(c *call, d *document.Document) bool {
	if len(d.Races()) == 0 || s.config.Log.Heard() == 0 || d.TextGivenUp() {
		return false
	}
	if c.checked == nil {
		c.checked = new(d.Version())
	}
	s.state.Docs.ReportRaces(d)
	return c.checked.Includes(d.Races()[0].After())
}
