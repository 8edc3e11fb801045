package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
)

// A fault takes nodes away, and brings them back.
type fault struct {
	cause, mend func(*lab.Cluster, lab.Group) error
}

var faults = map[string]fault{
	"kill": {
		func(_ *lab.Cluster, g lab.Group) error { g.Kill(); return nil },
		func(_ *lab.Cluster, g lab.Group) error { return g.Start() }},
	"wipe": {
		func(_ *lab.Cluster, g lab.Group) error { return g.Wipe() },
		func(_ *lab.Cluster, g lab.Group) error { return g.Start() }},
	"pause": {
		func(_ *lab.Cluster, g lab.Group) error { g.Pause(); return nil },
		func(_ *lab.Cluster, g lab.Group) error { g.Resume(); return nil }},
	"slow-disk": {
		func(_ *lab.Cluster, g lab.Group) error { return g.SetDisk("slow 200ms") },
		func(_ *lab.Cluster, g lab.Group) error { return g.SetDisk("") }},
	"cut": {
		func(c *lab.Cluster, g lab.Group) error { c.Isolate(g, lab.Blackhole); return nil },
		func(c *lab.Cluster, _ lab.Group) error { c.Heal(); return nil }},
}

func faultNames() string { return strings.Join(slices.Sorted(maps.Keys(faults)), ", ") }

// An outage is a fault at one site. In a cluster that is not our own, someone else must cause
// and mend it, and we only watch for that.
type outage struct {
	fault
	run  *run
	site *site
}

func faultNamed(name string) (fault, error) {
	f, known := faults[name]
	if !known {
		return f, fmt.Errorf("there is no fault %q: choose from %s", name, faultNames())
	}
	return f, nil
}

func (r *run) newOutage(name, victim string) (outage, error) {
	f, err := faultNamed(name)
	if err != nil {
		return outage{}, err
	}
	i := slices.IndexFunc(r.sites, func(s *site) bool { return s.name == victim })
	if i < 0 {
		return outage{}, fmt.Errorf("there is no site %q to be the victim", victim)
	}
	return outage{f, r, r.sites[i]}, nil
}

// begin returns when the site failed, as nearly as we can tell.
func (o outage) begin(ctx context.Context) (time.Duration, error) {
	r := o.run
	if r.lab != nil {
		return r.now(), o.cause(r.lab, r.lab.Site(o.site.name))
	}
	r.stage("waiting for " + o.site.name + " to be failed from outside")
	for wellAt := r.now(); ; {
		if doc, err := o.glance(ctx, "local=true&to=0"); err == nil && !doc.Stale {
			wellAt = r.now() - time.Duration(doc.StalenessMS)*time.Millisecond
		} else if r.now()-wellAt > time.Second {
			return wellAt, nil
		}
		if err := sleep(ctx, 20*time.Millisecond); err != nil {
			return 0, err
		}
	}
}

// end returns when the fault was mended, when the site then served the text in any way, and when its own copy did.
// From outside, a start shows as the first sign of life, and a heal does not show.
func (o outage) end(ctx context.Context) (mended, serving, well time.Duration, err error) {
	r := o.run
	if r.lab != nil {
		mended, err = r.now(), o.mend(r.lab, r.lab.Site(o.site.name))
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*time.Minute)
		defer cancel()
	} else {
		r.stage("waiting for " + o.site.name + " to be brought back from outside")
		mended, err = o.signOfLife(ctx)
	}
	if err != nil {
		return 0, 0, 0, err
	}
	var at [2]time.Duration
	err = each(ctx, len(at), func(ctx context.Context, i int) (err error) {
		at[i], err = o.awaitText(ctx, fmt.Sprint("local=", i == 1))
		return err
	})
	r.figure("caught_up_unix", Number(r.start.Add(at[1]).UnixMilli())/1000)
	return mended, min(at[0], at[1]), at[1], err
}

// awaitText returns when the site gave the whole text, not stale and the same as another site's.
func (o outage) awaitText(ctx context.Context, query string) (time.Duration, error) {
	var doc client.Document
	err := until(ctx, 10*time.Millisecond, func() (err error) {
		if doc.Stale { // The whole text is not worth reading again before that has changed.
			if head, err := o.glance(ctx, query+"&to=0"); err != nil || head.Stale {
				return cmp.Or(err, errStillStale)
			}
		}
		if doc, err = o.glance(ctx, query); err == nil && doc.Stale {
			return errStillStale
		}
		return err
	})
	r, at := o.run, o.run.now()
	if err != nil {
		return 0, fmt.Errorf("%s: %w", o.site.name, err)
	}
	theirs, err := o.site.nearest[1].client.Read(ctx, r.Doc, client.ReadOptions{At: doc.Version})
	if err == nil && theirs.Text != doc.Text {
		r.fail("texts differ", "%s came back with another text for version %s", o.site.name, doc.Version)
	}
	return at, err
}

var errStillStale = errors.New("it is still stale")

// signOfLife returns never if the process was alive all along.
func (o outage) signOfLife(ctx context.Context) (time.Duration, error) {
	alive := func() error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := o.run.request(ctx, http.MethodGet, o.site.senders[0].url+"/healthz", "")
		return err
	}
	if alive() == nil {
		return never, nil
	}
	err := until(ctx, 10*time.Millisecond, alive)
	return o.run.now(), err
}

// glance reads the text at the failed site, once.
func (o outage) glance(ctx context.Context, query string) (doc client.Document, err error) {
	err = o.run.getJSON(ctx, fmt.Sprintf("%s/v1/docs/%s?%s", o.site.senders[0].url, o.run.Doc, query), &doc)
	return doc, err
}

// retire does now what the other sites would do after 15 seconds.
func (o outage) retire(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var errs []error
	for _, l := range o.site.nearest[1].senders {
		errs = append(errs, until(ctx, time.Second, func() error {
			_, err := o.run.request(ctx, http.MethodPost, l.url+"/v1/admin/retire", fmt.Sprintf(`{"site":%q}`, o.site.name))
			return err
		}))
	}
	return errors.Join(errs...)
}

// comeBack ends an outage under load, and returns the other sites' window from then until a second after it is well.
func (o outage) comeBack(ctx context.Context) (window, error) {
	r := o.run
	var mended, serving, well time.Duration
	w, err := r.during(ctx, "while "+o.site.name+" returns", func() (err error) {
		if mended, serving, well, err = o.end(ctx); err != nil {
			return err
		}
		return sleep(ctx, time.Second)
	})
	w.away = o.site
	if mended != never {
		w.from = mended
		r.figure("serving_ms", millis(serving-mended))
		r.figure("caught_up_ms", millis(well-mended))
	} else { // The wait for an unseen heal would dilute the figures.
		w.from = max(w.from, well-3*time.Second)
	}
	return w, err
}
