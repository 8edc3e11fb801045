package service

import (
	"fmt"
	"reflect"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// lentText is a rig whose text is with a job that has yet to run.
type lentText struct {
	*rig
	rewrite *Edit
}

func newLentText(t *testing.T) *lentText {
	r := newRig(t, 1<<30)
	base := r.insert("w:1", "in thirty days").Version
	r.applyRemote("pay ")
	r.cycle(false)
	return &lentText{r, &Edit{Doc: "lease", ID: "w:2", Base: base, Patches: []text.Patch{{At: 3, Delete: 6, Insert: "sixty"}}}}
}

// runUnheard runs the jobs that have been started, and gives a function that has them heard from.
func (r *lentText) runUnheard() (hear func()) {
	var results []job.Result
	for _, j := range r.jobs.Jobs {
		results = append(results, j.Run())
	}
	r.jobs.Jobs = nil
	return func() {
		for _, result := range results {
			if result.Then != nil {
				result.Then()
			}
		}
	}
}

// inquire sends the rewrite, and has a job answer for it.
func (r *lentText) inquire() (hear func()) {
	r.Submit(r.rewrite, "rewrite")
	if r.cycle(false); len(r.waiting) != 1 || !r.waiting[0].inquiry.IsOpen() {
		r.t.Fatal("the edit made no inquiry")
	}
	return r.runUnheard()
}

func (r *lentText) answer(tag any) Answer {
	for range 20 {
		if a, isAnswered := r.answers[tag]; isAnswered {
			return a
		}
		r.cycle(true)
	}
	r.t.Fatalf("the %v got no answer", tag)
	return Answer{}
}

func (r *lentText) loggedRewrite() text.Edit {
	for range 20 {
		if len(r.appended) > 0 {
			return r.appended[0].Edit.Edit
		}
		r.cycle(true)
	}
	r.t.Fatalf("the edit was not logged: %v", r.answers["rewrite"].Err)
	return text.Edit{}
}

func (r *lentText) embolden() {
	v := r.state.Docs.Get("lease").Version()
	bold := &text.Values{Paints: []text.Paint{{From: 7, To: 13, Key: "bold", Value: "true", Reaches: true}}}
	r.apply(1, &entry.Entry{Kind: entry.Edit, Doc: "lease", Edit: document.Edit{Edit: text.Edit{Site: 1, ID: "bold:1", Base: v, Seen: v, Key: 99, Values: bold}}})
}

func TestARewriteKeepsFormattingThatIsNewerThanItsInquiry(t *testing.T) {
	atHand := newLentText(t)
	atHand.embolden()
	atHand.ask(&Read{Doc: "lease", Fresh: true})
	atHand.Submit(atHand.rewrite, "rewrite")
	want := atHand.loggedRewrite()

	r := newLentText(t)
	hear := r.inquire()
	r.embolden()
	r.cycle(false)
	hearOfBold := r.runUnheard()
	hear()
	r.applyRemote("") // keeps the text away
	r.cycle(false)
	hearOfBold()
	if got := r.loggedRewrite(); want.Values.IsEmpty() || !reflect.DeepEqual(got.Values, want.Values) {
		t.Errorf("it was logged with %+v, and not %+v", got.Values, want.Values)
	}
}

func TestAnAnswerToAnInquiryAdmitsNothingThatHasSinceGone(t *testing.T) {
	for want, meanwhile := range map[string]func(*lentText){
		"no_such_document": func(r *lentText) { r.state.Docs.Erase("lease", r.state) },
		"version_too_old": func(r *lentText) {
			d := r.state.Docs.Get("lease")
			for site := range mesh.Site(mesh.Sites) {
				r.state.Docs.ApplyPromise(d, site, d.Version(), mesh.SiteSetOf(0, 1, 2), r.state)
			}
		},
	} {
		r := newLentText(t)
		hear := r.inquire()
		meanwhile(r)
		hear()
		if got := codeOf(r.answer("rewrite")); got != want || len(r.appended) > 0 {
			t.Errorf("it got %s, and not %s", got, want)
		}
	}
}

// Edits come in every cycle, and each job is heard from only once the next has been started.
func TestAReadEndsALoanThatWouldGoOn(t *testing.T) {
	r := newLentText(t)
	hear := func() {}
	for cycle := 0; ; cycle++ {
		if cycle == 3 {
			r.Submit(&Read{Doc: "lease", Fresh: true}, "read")
		}
		r.applyRemote(fmt.Sprint(cycle))
		r.cycle(false)
		if _, isAnswered := r.answers["read"]; isAnswered {
			return
		} else if cycle == 8 {
			t.Fatal("the read still waits")
		}
		next := r.runUnheard()
		hear()
		hear = next
	}
}
