package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/client/lookout"
)

// A site is one of the cluster's three, and the clients that call it home.
type site struct {
	index   int
	name    string
	senders []*sender
	client  *client.Client   // stays at this site
	lookout *lookout.Lookout // of its senders
	nearest []*site          // all three, itself first
	light   *lightWriter     // if the cast has them

	records   records
	timings   timings
	inFlight  atomic.Int64
	allowance atomic.Int64 // how many more connections its senders may open
}

// connect prepares to talk to three sites. It sends nothing yet.
func (r *run) connect(targets []Site) error {
	if len(targets) != 3 {
		return fmt.Errorf("a cluster has three sites, not %d", len(targets))
	}
	config := &tls.Config{ClientSessionCache: tls.NewLRUClientSessionCache(256), VerifyConnection: r.VerifyNode}
	if len(r.CA) > 0 {
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(r.CA) {
			return errors.New("the CA holds no PEM certificate")
		}
	}
	r.http = &http.Client{Transport: newTransport(config, r.freeConnection)}
	for i, target := range targets {
		s, err := r.newSite(i, target, config)
		if err != nil {
			return err
		}
		r.sites = append(r.sites, s)
		if r.From == "" || r.From == s.name {
			r.homes = append(r.homes, s)
		}
	}
	if len(r.homes) == 0 {
		return fmt.Errorf("there is no site %q to send from", r.From)
	}
	for _, s := range r.sites {
		s.nearest = slices.Concat([]*site{s}, r.sites[:s.index], r.sites[s.index+1:])
		slices.SortStableFunc(s.nearest, func(a, b *site) int { return cmp.Compare(r.delay(s, a), r.delay(s, b)) })
		var urls []string
		for _, other := range s.nearest {
			for _, l := range other.senders {
				urls = append(urls, l.url)
			}
		}
		s.lookout = lookout.New(r.http, urls)
	}
	return nil
}

func (r *run) newSite(index int, target Site, config *tls.Config) (s *site, err error) {
	s = &site{index: index, name: target.Name}
	// Each load machine prefers another node, or one would have to stream every ledger.
	first := (3*r.Part + max(0, slices.IndexFunc(r.Sites, func(s Site) bool { return s.Name == r.From }))) % len(target.URLs)
	urls := slices.Concat(target.URLs[first:], target.URLs[:first])
	if s.client, err = client.New(client.Config{URLs: urls, Credential: r.Credential, HTTP: r.http}); err != nil {
		return nil, err
	}
	for i, url := range target.URLs {
		e, err := newEndpoint(url, r.Credential, config)
		if err != nil {
			return nil, err
		}
		s.senders = append(s.senders, &sender{endpoint: e, url: strings.TrimRight(url, "/"), run: r, site: s})
		if r.lab != nil {
			s.senders[i].node = r.lab.Site(s.name)[i]
		}
	}
	return s, nil
}

func (s *site) hasSoundNode() bool {
	return slices.ContainsFunc(s.senders, func(l *sender) bool { return !l.failedLately() })
}

// freeConnection returns nil unless a connection to the address is open and free.
func (r *run) freeConnection(address string) net.Conn {
	for _, s := range r.sites {
		for _, l := range s.senders {
			if l.address == address {
				return l.lend()
			}
		}
	}
	return nil
}

// connectionsFor is how many each of a site's nodes needs from us. With neighbours, that is enough for the edits and watchers of one that fails.
func (r *run) connectionsFor(s *site, rate float64) int {
	inFlight, nodes := rate*r.floor(s, nil).Seconds()/float64(r.Parts), len(s.senders)
	if nodes == 1 {
		return 8 + int(1.25*inFlight)
	}
	return 8 + (int(2*inFlight)+len(r.docs)/r.Parts/nodes)/(nodes-1)
}

func (r *run) delay(a, b *site) time.Duration { return r.Delays[a.index][b.index] }

// floor is the round trip from s to the nearest other site, unless that one is away.
func (r *run) floor(s, away *site) time.Duration {
	if s.nearest[1] == away {
		return 2 * r.delay(s, s.nearest[2])
	}
	return 2 * r.delay(s, s.nearest[1])
}

// hangUp ends the connections that carry edits, for good.
func (r *run) hangUp() {
	for _, s := range r.sites {
		if s.light != nil {
			s.light.sender.close()
		}
		for _, l := range s.senders {
			l.close()
		}
	}
}

// runs counts those under way in this process, which share its descriptors.
var runs atomic.Int64

// shareConnections divides the descriptors that watchers leave among the sites, by how long an edit holds one.
func (r *run) shareConnections(watchers int) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	descriptors := int(min(limit.Cur, 1<<20)) / int(runs.Load())
	spare := descriptors - watchers - r.RangeWatchers - descriptors/10
	if r.lab != nil {
		spare -= 4 * len(r.lab.Nodes) * len(r.lab.Nodes) // its proxies
	}
	if spare < 300 {
		return fmt.Errorf("%d open files are too few for %d watchers: raise ulimit -n, or scale the load down", descriptors, watchers)
	}
	r.allowConnections(spare)
	return nil
}

// sharePerCall is how many connections edits may have, for each one of the other requests. Those come out of the tenth that is kept back.
const sharePerCall = 12

// allowConnections gives an eighth of its due to a site that gets only our retries.
func (r *run) allowConnections(spare int) {
	weight := func(s *site) float64 {
		held := (r.floor(s, nil) + 10*time.Millisecond).Seconds()
		if !slices.Contains(r.homes, s) {
			return held / 8
		}
		return held
	}
	var total float64
	for _, s := range r.sites {
		total += weight(s)
	}
	for _, s := range r.sites {
		share := int(float64(spare) * weight(s) / total)
		s.allowance.Store(int64(min(share, cmp.Or(r.Connections, share))))
		for _, l := range s.senders {
			l.calls = make(chan struct{}, max(1, share/sharePerCall/len(s.senders)))
		}
	}
}

// request is for what the client package does not do. It makes one attempt.
func (r *run) request(ctx context.Context, method, url, body string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if r.Credential != "" {
		request.Header.Set("Authorization", "Bearer "+r.Credential)
	}
	response, err := r.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= 300 {
		err = fmt.Errorf("%s %s: %s: %s", method, url, response.Status, answer)
	}
	return answer, err
}

func (r *run) getJSON(ctx context.Context, url string, into any) error {
	answer, err := r.request(ctx, http.MethodGet, url, "")
	if err != nil {
		return err
	}
	return json.Unmarshal(answer, into)
}
