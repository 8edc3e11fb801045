package api

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quillmesh.dev/quillmesh/internal/problem"
)

// latencyMetric needs a credential, since it shows when somebody erases, or raises a wall.
const latencyMetric = "quillmesh_http_request_seconds"

// The buckets are closest around an edit's acknowledgement, which is one round trip between sites.
var latencies = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name:    latencyMetric,
	Help:    "From a request's arrival until its answer begins, by the route's name in OpenAPI.",
	Buckets: []float64{.001, .005, .01, .025, .05, .075, .1, .15, .25, .5, 1, 2.5, 5, 30, 120},
}, []string{"route", "outcome"})

// routeTimes are one route's series. Their labels come from the table of routes, and never from a request. Each is made at its first use.
type routeTimes struct{ answered, refused, failed func() prometheus.Observer }

func timesOf(r route) *routeTimes {
	mount := "page"
	if r.pattern == "POST /mcp" {
		mount = "mcp"
	} else if strings.HasPrefix(r.pattern, "GET /debug/") {
		mount = "profile"
	}
	series := func(outcome string) func() prometheus.Observer {
		return sync.OnceValue(func() prometheus.Observer { return latencies.WithLabelValues(cmp.Or(r.id, mount), outcome) })
	}
	return &routeTimes{series("answered"), series("refused"), series("failed")}
}

// processStart lets a stopwatch read only the monotonic clock, which costs half of what time.Now does.
var processStart = time.Now()

// A stopwatch times one request. It stops when the answer begins, since a watch or a download lasts as long as its client likes.
type stopwatch struct {
	times   *routeTimes // nil once it has stopped
	started time.Duration
}

func (t *routeTimes) start() stopwatch { return stopwatch{t, time.Since(processStart)} }

// stop takes the error with which the request is refused, if any. Only its first call counts.
func (w *stopwatch) stop(err error) {
	if w.times == nil {
		return
	}
	series := w.times.answered
	if err != nil {
		if series = w.times.failed; isCallersFault(err) {
			series = w.times.refused
		}
	}
	series().Observe((time.Since(processStart) - w.started).Seconds())
	w.times = nil
}

func isCallersFault(err error) bool {
	p, isKnown := errors.AsType[*problem.Error](err)
	return isKnown && p.Code.Status() < http.StatusInternalServerError
}
