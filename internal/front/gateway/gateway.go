// Package gateway makes model calls for agents, so that the pool counts what the models really use.
//
// For each call it bounds the cost (bound.go), has that much held and marked as owed, and only then calls the provider.
// It relays the answer, reading it to its end whatever the agent does (relay.go), and reports what it cost (price.go).
// From the moment of the hold, the pool sees to it that the call is charged once: if this node never reports, in full.
package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

// ReservationHeader is the header of an answer that an edit gives as its reservation.
const ReservationHeader = "Quillmesh-Reservation"

const (
	// lease is how long a debt waits for a silent node, which may know what the call cost. It is then charged in full.
	lease      = 10*time.Minute + renewEvery
	renewEvery = 10 * time.Second
	// editWithin is how long a reported call waits for the edit that names it, before it is charged alone.
	editWithin = time.Minute
	// longestCall is the timeout of both providers' own SDKs, and longestStream is for one that keeps sending.
	longestCall   = 10 * time.Minute
	longestStream = time.Hour
	// reportWait is the longest that the end of an answer is kept back, so that an agent who has it finds its usage counted.
	reportWait = 2 * time.Second

	// callBytes is the memory of an open call: the stacks and buffers of its two connections.
	callBytes = 80 << 10
	// withdrawalBytes is that of a call whose hold has failed, and is being cancelled: one stack.
	withdrawalBytes = 8 << 10
	// checkingFactor is how many times its size a request takes while it is checked and copied.
	checkingFactor = 8
	// bytesPerToken is usually enough for an answer that is read whole. One that is longer is counted as it comes.
	bytesPerToken = 8
	// bytesPerProbability is for each token that a model weighed, if it is asked to list them.
	bytesPerProbability = 256
)

// Pool is what the gateway needs of a *tokens.Ops.
type Pool interface {
	OweCall(ctx context.Context, call tokens.ModelCall, tokens int64, lasting time.Duration) (reservation string, err error)
	RenewCall(ctx context.Context, call tokens.ModelCall, lasting time.Duration) error
	ReportCall(ctx context.Context, call tokens.ModelCall, tokens int64, lasting time.Duration) error
	Holds(ctx context.Context, query tokens.HoldQuery) (tokens.HoldPage, error)
}

// Gateway is safe for concurrent use.
type Gateway struct {
	abandoned abandoned
	life      context.Context
	pool      Pool
	memory    *memory.Pool
	providers Providers
	register  *register
	transport *http.Transport
	thoughts  thoughts
	open      atomic.Int64 // calls

	admitting  sync.Mutex
	finishing  bool
	unfinished sync.WaitGroup

	countRates countRates
}

// New returns the gateway of a node, which has the same name at each start. Its calls end when ctx does. Open calls are counted in the given memory.
func New(ctx context.Context, node string, pool Pool, memory *memory.Pool, providers Providers) *Gateway {
	// Each call has a new connection. One that has been used may have gone silent, or be closing, and every call sent into it would be charged in full.
	// Only HTTP/2 can say which calls a provider that is stopping did not take.
	return &Gateway{life: ctx, pool: pool, memory: memory, providers: providers, register: newRegister(node), thoughts: newThoughts(), countRates: newCountRates(), transport: &http.Transport{
		Proxy:                 http.ProxyFromEnvironment,
		DialContext:           (&net.Dialer{Timeout: 10 * time.Second}).DialContext,
		TLSClientConfig:       &tls.Config{MinVersion: tls.VersionTLS12},
		TLSHandshakeTimeout:   10 * time.Second,
		ForceAttemptHTTP2:     true,
		DisableKeepAlives:     true,
		ResponseHeaderTimeout: longestCall,
	}}
}

// Request is an agent's call, whose credential has been checked.
type Request struct {
	Dialect *Dialect
	Context context.Context // ends if the agent leaves
	Doc     string
	Owner   string // the credential's name, or empty without security
	Holder  tokens.Holder
	Bound   *tokens.HoldBound // nil for none
	For     string            // on whose behalf it is made, if the agent says
	Header  http.Header
	Body    []byte
	// BodyRead is called once Body is no longer needed.
	BodyRead func()
	// MayCall, unless it is nil, is asked once the tokens are held. That takes long enough for a right to end.
	MayCall func() error
	// Lapsed reports whether the agent has lost its right to the answer.
	Lapsed func() bool
}

var (
	errBusy = problem.New(problem.Overloaded, "this node has as many model calls open as its memory allows: try again shortly, or at another node")

	calls = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "quillmesh_model_calls_total", Help: "Model calls for which tokens were held, by how they ended.",
	}, []string{"provider", "outcome"})
	openCalls = promauto.NewGauge(prometheus.GaugeOpts{Name: "quillmesh_model_calls_open", Help: "Model calls that are running at this node."})
)

// call is one request on its way through the gateway.
type call struct {
	*Gateway
	Request
	bounded
	provider Provider
	attempt  attempt
	debt     tokens.ModelCall
	number   uint64 // in the register
	counted  int    // bytes of memory
	paid     bool   // it has ended, and not for free
}

// countAtLeast reports whether there was room for so many bytes in all.
func (c *call) countAtLeast(bytes int) bool {
	if bytes > c.counted && c.memory.Take(c.Owner, bytes-c.counted) {
		c.counted = bytes
	}
	return bytes <= c.counted
}

// keepOnly gives back the rest of the call's memory.
func (c *call) keepOnly(bytes int) {
	c.memory.Give(c.Owner, c.counted-bytes)
	c.counted = bytes
}

// done gives back all of it. That waits until the call has been reported, which bounds the reports that wait too.
func (c *call) done() {
	c.keepOnly(0)
	c.unfinished.Done()
}

// Serve makes one call. If it returns an error it has written nothing but headers, and the caller answers with Dialect.ErrorBody.
func (g *Gateway) Serve(w http.ResponseWriter, request Request) (err error) {
	c := &call{Gateway: g, Request: request}
	var configured bool
	c.provider, configured = g.providers[c.Dialect.Name]
	if !configured {
		return problem.New(problem.NotFound, "this node has no provider for %s: have the operator start it with --provider %[1]s=URL", c.Dialect.Name)
	}
	if err := c.check(); err != nil {
		return err
	}
	if c.counted = c.memoryBytes(); !g.memory.Take(c.Owner, c.counted) {
		return errBusy
	}
	if !g.admit() {
		c.keepOnly(0)
		return errStopping
	}
	c.Body = nil
	c.BodyRead()
	if c.Dialect.onlyCounts {
		return c.count(w)
	}

	id, number := g.register.newCall(c.Holder.Name)
	c.number, c.debt = number, tokens.ModelCall{Doc: c.Doc, ID: id, Owner: c.Owner, Holder: c.Holder, Bound: c.Bound, Model: c.model, OnBehalfOf: c.For}
	reservation, err := g.pool.OweCall(g.life, c.debt, c.tokens(), lease)
	if err != nil {
		refusal := c.withSize(err)
		c.withdraw(err)
		return refusal
	}
	if c.MayCall != nil {
		if err := c.MayCall(); err != nil {
			c.end(reading{turnedAway: true})
			return err
		}
	}
	w.Header().Set(ReservationHeader, reservation)
	defer g.abandoned.watch(c)()
	if err = c.run(w); err != nil {
		c.stopRetries(w.Header())
	}
	return err
}

// withSize says how large a hold was that did not fit. An agent cannot tell, and waiting does not help one that is larger than its budget.
func (c *call) withSize(refusal error) error {
	p, known := errors.AsType[*problem.Error](refusal)
	if !known || p.Code != problem.NoHeadroom && p.Code != problem.HoldLimit {
		return refusal
	}
	sized := problem.New(p.Code, "this call needs a hold of %d tokens, %d for its input and %d for its output, so a smaller one may fit; %s", c.tokens(), c.input, c.output, p.Detail)
	sized.Cap = p.Cap
	return sized
}

// stopRetries keeps both providers' SDKs from repeating, by themselves, a failure that was charged.
func (c *call) stopRetries(header http.Header) {
	if c.paid {
		header.Set("X-Should-Retry", "false")
	}
}

// check bounds the request. The most that it counts for that leaves room for only one such at a time from each agent.
func (c *call) check() (err error) {
	size := min(checkingFactor*len(c.Body), c.memory.Limit()/3+1)
	if !c.memory.Take(c.Owner, size) {
		return errBusy
	}
	defer c.memory.Give(c.Owner, size)
	if c.bounded, err = c.Dialect.bound(c.Body); err != nil {
		return err
	}
	c.input += c.thoughts.hiddenTokens(c.model, c.replayed)
	c.replayed = nil
	if c.Dialect.Name == OpenAI.Name && !c.provider.onLoopback {
		c.input += preambleTokens // A service may put instructions of its own before any request, as Anthropic does.
	}
	if c.attempt = (attempt{c.Doc, c.Holder.Name, sha256.Sum256(c.body)}); c.abandoned.isRepeatedBy(c) {
		return errAbandoned
	}
	if c.Dialect == Responses && isPro(c.model) && len(c.provider.models) == 0 {
		return errMayRepeat
	}
	c.addFields()
	return c.provider.checkModel(c.Dialect.Name, c.model)
}

// memoryBytes is about the most that an open call takes.
func (b bounded) memoryBytes() int {
	size := callBytes + len(b.body)
	if !b.streamed {
		size += int(min(b.output*(bytesPerToken+b.probabilities*bytesPerProbability), maxAnswer))
	}
	return size
}

// withdraw ends a call whose hold failed. Unless that was a refusal, the hold may yet be made, and must then cost nothing.
func (c *call) withdraw(cause error) {
	p, known := errors.AsType[*problem.Error](cause)
	if known && (p.Code == problem.NoHeadroom || p.Code == problem.HoldLimit || p.Code == problem.NoSuchDocument || p.Code == problem.BadRequest) {
		c.done()
		return
	}
	c.Request, c.bounded = Request{Owner: c.Owner}, bounded{}
	c.keepOnly(withdrawalBytes)
	c.register.withdraw(c.number)
	go func() {
		defer c.done()
		// This cancels a hold that is already in the log, before this node can be lost. Any other is a stray.
		_ = c.pool.ReportCall(c.life, c.debt, 0, editWithin)
	}()
}

func (c *call) run(w http.ResponseWriter) error {
	c.open.Add(1)
	defer c.open.Add(-1)
	openCalls.Inc()
	defer openCalls.Dec()
	timeout := longestCall
	if c.streamed {
		timeout = longestStream
	}
	ctx, cancel := context.WithTimeout(c.life, timeout)
	defer cancel()
	go c.keepRenewing(ctx)

	response, heard, err := c.sendWithAdditions(ctx)
	switch {
	case err != nil && !heard:
		c.end(reading{turnedAway: true})
		return problem.New(problem.ProviderFailed, "the provider cannot be reached, or did not take the whole request, so nothing is charged: try again, and tell the operator if this lasts")
	case err != nil:
		c.end(reading{})
		return errBrokeOff
	}
	defer response.Body.Close()
	return c.relay(&agent{w: w, lapsed: c.Lapsed}, response, cancel)
}

// send calls the provider, and reports whether it can have heard the whole request. No redirect is followed, so the key goes nowhere else.
func (c *call) send(ctx context.Context) (response *http.Response, heard bool, err error) {
	ctx, wasSent := traceSending(ctx)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.provider.URL+c.Dialect.path, bytes.NewReader(c.body))
	if err != nil {
		return nil, false, err
	}
	for _, name := range c.Dialect.passedHeaders {
		for _, value := range c.Header.Values(name) {
			request.Header.Add(name, value)
		}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "quillmesh")
	request.Header.Set(c.Dialect.keyHeader, c.Dialect.keyPrefix+c.provider.key())
	response, err = c.transport.RoundTrip(request)
	return response, err == nil || wasSent(), err
}

// keepRenewing extends the hold's lease until ctx ends. A renewal that fails, or comes after the report, does no harm.
func (c *call) keepRenewing(ctx context.Context) {
	ticker := time.NewTicker(renewEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			_ = c.pool.RenewCall(ctx, c.debt, lease)
		case <-ctx.Done():
			return
		}
	}
}

// end has the call's cost recorded, and waits briefly for that.
func (c *call) end(read reading) {
	o := read.price(c.tokens())
	calls.WithLabelValues(c.Dialect.Name, o.name).Inc()
	c.paid = o.name != refused
	if usage := read.input + read.output; usage > c.tokens() {
		slog.Warn("a provider reported more tokens than were held", "call", c.debt.ID, "doc", c.Doc, "model", c.model, "held", c.tokens(), "reported", usage)
	}
	debt := c.debt
	if o.name == reported {
		debt.Counts = read.counts()
		debt.Unpriced = !read.tariff.or(c.asked).isUsual(debt.Counts.CacheWrite)
	}
	saved := make(chan struct{})
	go func() {
		defer c.done()
		c.report(debt, o.tokens)
		close(saved)
	}()
	select {
	case <-saved:
	case <-time.After(reportWait):
	}
}

// report tries until the hold must have been charged in full.
func (c *call) report(debt tokens.ModelCall, cost int64) {
	ctx, cancel := context.WithTimeout(c.life, lease+renewEvery)
	defer cancel()
	for c.pool.ReportCall(ctx, debt, cost, editWithin) != nil {
		select {
		case <-time.After(time.Second / 2):
		case <-ctx.Done():
			return
		}
	}
}
