package bench

import (
	"context"
	"net/http"
	"time"
)

// watchEverywhere adds watchers of the hottest document until the cluster has n, the mirrors included.
func (r *run) watchEverywhere(n int) {
	for _, s := range r.homes {
		r.addWatchers(r.watching, s, n/3-1)
	}
}

// addWatchers starts watchers that cost the node as much as any, and us very little: they only drain.
func (r *run) addWatchers(ctx context.Context, s *site, n int) {
	m := r.docs[0].mirrors[s.index]
	for i := range max(0, n) {
		r.watchers.Go(func() {
			buffer := make([]byte, 4<<10)
			for wait := time.Duration(i) * 200 * time.Microsecond; sleep(ctx, wait) == nil; wait = time.Second {
				buffer = drain(ctx, m, buffer)
				if ctx.Err() == nil {
					r.retries.count("watch ended")
				}
			}
		})
	}
}

// drain reads one watch until it ends. It returns its buffer, which grows with the stream's rate.
func drain(ctx context.Context, m *mirror, buffer []byte) []byte {
	c, err := m.doc.lane(m.site).dial()
	if err != nil {
		return buffer
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if c.send("GET /v1/docs/"+m.doc.name+"/watch?since="+m.newest.Load().version, nil) != nil {
		return buffer
	}
	if h, err := c.readHead(); err != nil || h.status != http.StatusOK {
		return buffer
	}
	for c.SetDeadline(time.Time{}); ; {
		// A TLS connection gives one record a read, so only a plain one can let the stream pile up.
		switch n, err := c.Read(buffer); {
		case err != nil:
			return buffer
		case n == len(buffer) && n < 256<<10:
			buffer = make([]byte, 2*n)
		case n < len(buffer) && c.endpoint.tls == nil:
			time.Sleep(20 * time.Millisecond)
		}
	}
}
