package service

import (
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
)

// Every site checks a document's races, and keeps them until its text lists all that they have cost: see package race.
// So any one site is enough. The deciding site logs the list at once, and the others only if that does not come.

const (
	// checkEvery lets the races of a busy document gather, since each check freezes its text.
	checkEvery = 20 * time.Millisecond
	// Each check also makes one pass over the text. The next waits so many times as long, up to longestCheck.
	restsPerPass = 40
	// longestCheck ends a job between two races.
	longestCheck = 250 * time.Millisecond
	// leaveToDecider is well over the time that its list takes to come, and less than a read waits.
	leaveToDecider = time.Second
	// mostRaces is how far a document's checks may fall behind, before its edits are refused.
	mostRaces = 20_000
)

var errChecking = problem.New(problem.Behind,
	"this site is still checking whether a rewrite has dropped some formatting: try again, or at another site")

// raceCheck is the work on one document's races.
type raceCheck struct {
	doc     string
	atLeast *mesh.Vector // that the text must include for the next job
	nextAt  mesh.Instant // when that may start
	inJob   bool
	foundAt mesh.Moment // since when the jobs have found something that is not listed
	list    *text.Edit  // what the last one found
	logged  string      // the ID of this site's list, until that has been applied or cut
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
	if x.list != nil && s.mayList(x) && d.Admits(x.list.Base) {
		s.logList(x, d)
	}
	if s.now() < x.nextAt || x.list != nil && x.list.Base == d.Version() {
		return false
	}
	if x.logged != "" && s.config.Log.AwaitsOwn(func(e *entry.Entry) bool { return e.Edit.ID == x.logged }) {
		return false
	}
	if x.logged, x.list = "", nil; x.atLeast == nil {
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
			for i, cost := range result.costs {
				resources.Charge(races[i].Payer, cost, s.now())
			}
			if s.state == state { // A snapshot brings its own races.
				s.finishCheck(x, result)
			}
		}}
	})
}

// checked is the result of a job.
type checked struct {
	list    text.Edit       // it has no values if there is nothing to list
	through mesh.Vector     // whose races the job came to
	costs   []time.Duration // of each of those
	pass    time.Duration   // what it took before the first
}

func checkIn(frozen *text.Frozen, races []document.Race, oldest mesh.Vector, resources *document.Resources) checked {
	result := checked{list: text.Edit{Base: frozen.Version()}, through: frozen.Version()}
	// Unsound structure must not end the node. It cannot be read either, so there is no list to add to.
	_ = document.Contain(func() error {
		check, spent := race.NewCheck(frozen), time.Duration(0)
		result.pass, _ = resources.Measure(func() { check.Expect(oldest) })
		for _, r := range races {
			if !result.through.Includes(r.After()) {
				break
			}
			took, cost := resources.Measure(func() { check.Add(r) })
			if result.costs, spent = append(result.costs, cost), spent+took; spent > longestCheck {
				result.through = r.After()
			}
		}
		result.list.Values = check.List(result.through)
		return nil
	})
	return result
}

func (s *Service) finishCheck(x *raceCheck, result checked) {
	x.inJob, x.nextAt = false, s.now().Add(min(max(checkEvery, restsPerPass*result.pass), longestCheck))
	s.Wake()
	if result.list.Values != nil {
		if x.list = &result.list; x.foundAt.IsZero() {
			x.foundAt = mesh.At(s.now())
		}
	} else if d := s.state.Docs.Get(x.doc); d != nil {
		x.foundAt = mesh.Moment{}
		s.state.Docs.EndRaces(d, result.through)
	}
}

// logList leaves the races as they are. The next check ends them, if it finds this edit in the text.
func (s *Service) logList(x *raceCheck, d *document.Document) {
	edit := Edit{Doc: x.doc, ID: review.UniqueID(review.Listed, "", s.config.Random()), Values: x.list.Values}
	s.config.Log.Append(s.entryOf(&call{key: s.signer.key(&edit, x.list.Base)}, d, &edit, x.list.Base))
	x.logged, x.list, x.foundAt = edit.ID, nil, mesh.Moment{}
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
