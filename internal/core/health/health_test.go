package health

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const silence = 1200 * time.Millisecond

func ms(n int) mesh.Instant { return mesh.Instant(time.Duration(n) * time.Millisecond) }

func answer(d *Detector, site mesh.Site, at int, a Answer) {
	d.SetTime(ms(at))
	d.Answered(site, a)
}

func expectGrade(t *testing.T, d *Detector, at int, want Grade, when string) {
	t.Helper()
	d.SetTime(ms(at))
	if got := d.Grade(1); got != want || d.Heard().Has(1) != (want != Down) || d.Up().Has(1) != (want == Up) {
		t.Errorf("%s the grade is %d, not %d, with %03b heard and %03b up", when, got, want, d.Heard(), d.Up())
	}
}

func TestASilentSiteIsSlowAndThenDown(t *testing.T) {
	d := New(silence)
	expectGrade(t, d, 0, Down, "before any answer")
	answer(d, 1, 100, Answer{SentAt: ms(20)})
	expectGrade(t, d, 339, Up, "just after an answer")
	expectGrade(t, d, 340, Slow, "once the next is overdue")
	expectGrade(t, d, 1299, Slow, "until the silence is over")
	expectGrade(t, d, 1300, Down, "after the silence")
}

func TestALongRoundTripIsSlowUnlessANewerProbeWasQuick(t *testing.T) {
	d := New(silence)
	answer(d, 1, 1000, Answer{SentAt: ms(500)})
	expectGrade(t, d, 1000, Slow, "after a long round trip")
	answer(d, 1, 1080, Answer{SentAt: ms(1000)})
	answer(d, 1, 1100, Answer{SentAt: ms(600), Saving: true})
	expectGrade(t, d, 1100, Up, "after a quick one, and a straggler")
}

func TestASlowDiskIsSlow(t *testing.T) {
	d := New(silence)
	for at := 100; at <= 300; at += 100 {
		answer(d, 1, at, Answer{SentAt: ms(at - 80), Saving: true})
	}
	expectGrade(t, d, 399, Up, "during a short save")
	expectGrade(t, d, 400, Slow, "during a long one")
	answer(d, 1, 400, Answer{SentAt: ms(320)})
	expectGrade(t, d, 400, Up, "afterwards")
}

func TestAnEndedOrForeignSiteIsDownAtOnce(t *testing.T) {
	d := New(silence)
	answer(d, 1, 100, Answer{SentAt: ms(20)})
	d.ReportEnded(1)
	expectGrade(t, d, 100, Down, "once its process has ended")
	answer(d, 1, 200, Answer{SentAt: ms(120)})
	expectGrade(t, d, 200, Up, "once it has answered again")
	d.Ignore(mesh.SiteSetOf(1))
	expectGrade(t, d, 200, Down, "while it is ignored")
}

func TestASiteThatIsUpVouchesForTheThird(t *testing.T) {
	d := New(silence)
	answer(d, 1, 100, Answer{SentAt: ms(20), Up: mesh.SiteSetOf(2)})
	if got := d.UpAnywhere(); got != mesh.SiteSetOf(1, 2) {
		t.Errorf("%03b are up anywhere", got)
	}
	d.SetTime(ms(400))
	if got := d.UpAnywhere(); got != 0 {
		t.Errorf("on the word of a slow site, %03b are up anywhere", got)
	}
}

func TestTheBestDonorIsTheNearestThatIsUpAndHasNotJustFailed(t *testing.T) {
	d, both := New(silence), mesh.SiteSetOf(1, 2)
	answer(d, 1, 100, Answer{SentAt: ms(20)})
	answer(d, 2, 300, Answer{SentAt: ms(140)})
	if d.Nearest(both, 0) != 1 || d.Nearest(both, mesh.SiteSetOf(1)) != 2 || d.Nearest(both, both) != 1 {
		t.Error("it is not the nearest of those that have not failed")
	}
	d.SetTime(ms(400))
	if d.Best(both) != mesh.SiteSetOf(2) || d.Best(mesh.SiteSetOf(1)) != mesh.SiteSetOf(1) {
		t.Error("a slow site is not just the last resort")
	}
}
