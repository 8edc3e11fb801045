package api

import (
	"bytes"
	"context"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
)

const (
	// strangersPageAge is how old a page may be for a caller without a credential.
	// However many strangers ask, they then cause one collection a second.
	strangersPageAge = time.Second
	// poolMetrics begins the names of the metrics that need a credential.
	poolMetrics = "quillmesh_pool_"
)

// metricsPage is one collection, as Prometheus text.
type metricsPage struct {
	begun           time.Time
	public, private []byte
}

// metricsPages collects one page at a time, and shares it among all who were waiting.
type metricsPages struct {
	source prometheus.Gatherer
	lock   chan struct{} // held to read or replace latest
	latest metricsPage
}

func newMetricsPages(source prometheus.Gatherer) *metricsPages {
	return &metricsPages{source: source, lock: make(chan struct{}, 1)}
}

// since returns a page whose collection began after the given time.
func (m *metricsPages) since(ctx context.Context, oldest time.Time) (metricsPage, error) {
	select {
	case m.lock <- struct{}{}:
		defer func() { <-m.lock }()
	case <-ctx.Done():
		return metricsPage{}, ctx.Err()
	}
	if m.latest.begun.After(oldest) {
		return m.latest, nil
	}
	begun := time.Now()
	families, err := m.source.Gather()
	if err != nil {
		return metricsPage{}, err
	}
	var public, private bytes.Buffer
	for _, family := range families {
		part := &public
		if name := family.GetName(); strings.HasPrefix(name, poolMetrics) || name == latencyMetric {
			part = &private
		}
		if _, err := expfmt.MetricFamilyToText(part, family); err != nil {
			return metricsPage{}, err
		}
	}
	m.latest = metricsPage{begun, public.Bytes(), private.Bytes()}
	return m.latest, nil
}

// metrics answers anyone. Only a caller who may read the pool gets its figures, and a page made for the occasion.
func (s *server) metrics(c *call) error {
	who, err := s.enter(c.r, toRead)
	trusted := err == nil
	oldest := time.Now()
	if trusted {
		c.who = who
	} else {
		oldest = oldest.Add(-strangersPageAge)
	}
	ctx, cancel := c.req.Deadline()
	defer cancel()
	page, err := s.metricsPages.since(ctx, oldest)
	if err != nil {
		return err
	}
	var byAgent metricsPage
	if trusted && who.permit(toReadAll, "") == nil {
		if byAgent, err = s.agentsFor(who).pages.since(ctx, oldest); err != nil {
			return err
		}
	}
	c.w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	c.w.Header()["Cache-Control"] = noStore
	c.w.Write(page.public)
	if trusted {
		c.w.Write(page.private)
	}
	c.w.Write(byAgent.private)
	return nil
}
