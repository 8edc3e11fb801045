// Package webhook posts messages to one receiver, signed as Standard Webhooks, and repeats each until it is taken.
package webhook

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const (
	atOnce       = 8
	answerWithin = 30 * time.Second
	firstPause   = 250 * time.Millisecond
	longestPause = time.Minute
	// leastSecret is the standard's, in bytes.
	leastSecret = 24
)

// ErrGone means that the receiver has asked for no more.
var ErrGone = errors.New("the receiver answers 410 Gone, so it wants no more events: the cursor is kept, for when it does")

// Sender is for one goroutine.
type Sender struct {
	url    string
	signer *standardwebhooks.Webhook
	http   *http.Client
	log    io.Writer

	life     context.Context
	end      context.CancelCauseFunc
	slots    chan struct{}
	underWay sync.WaitGroup
}

// NewSender checks the address and the secret. It sends until ctx ends, and tells log of each attempt that fails.
func NewSender(ctx context.Context, address, secret string, log io.Writer) (*Sender, error) {
	if err := checkAddress(address); err != nil {
		return nil, err
	}
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
	if err != nil || len(key) < leastSecret {
		return nil, fmt.Errorf(`the secret must be "whsec_" and then at least %d random bytes, in base64`, leastSecret)
	}
	s := &Sender{url: address, log: log, slots: make(chan struct{}, atOnce), http: &http.Client{
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, MaxIdleConnsPerHost: atOnce},
		Timeout:   answerWithin,
		// A redirect would turn the post into a GET, whose success says nothing.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	s.life, s.end = context.WithCancelCause(ctx)
	s.signer, err = standardwebhooks.NewWebhookRaw(key)
	return s, err
}

// checkAddress allows no TLS only on this machine, since the names of documents tell of clients and deals.
func checkAddress(address string) error {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "https" && u.Scheme != "http" {
		return fmt.Errorf("%q is not a receiver's URL: it should look like https://host/path", address)
	}
	if ip, _ := netip.ParseAddr(u.Hostname()); u.Scheme == "http" && !ip.IsLoopback() && u.Hostname() != "localhost" {
		return errors.New("events name documents, so they go to another machine only by https://")
	}
	return nil
}

// Send begins to post a message, once few enough are under way. They may arrive in any order.
func (s *Sender) Send(kind string, data any) error {
	body, err := json.Marshal(map[string]any{"type": kind, "timestamp": time.Now().UTC().Format(time.RFC3339), "data": data})
	if err != nil {
		return err
	}
	select {
	case s.slots <- struct{}{}:
		s.underWay.Go(func() {
			s.deliver("msg_"+rand.Text(), body)
			<-s.slots
		})
	case <-s.life.Done():
	}
	return context.Cause(s.life)
}

// Wait returns nil once the receiver has taken all that was sent.
func (s *Sender) Wait() error {
	s.underWay.Wait()
	return context.Cause(s.life)
}

// deliver gives up only when the Sender ends.
func (s *Sender) deliver(id string, body []byte) {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		asked, err := s.post(id, body)
		if err == ErrGone {
			s.end(err)
		}
		if err == nil || s.life.Err() != nil {
			return
		}
		wait := max(pause+mathrand.N(pause/4), min(asked, 10*longestPause))
		fmt.Fprintf(s.log, "%v. Trying again in %v.\n", err, wait.Round(firstPause))
		select {
		case <-time.After(wait):
		case <-s.life.Done():
			return
		}
	}
}

// post makes one attempt. It also returns how long the receiver has asked to be left alone.
func (s *Sender) post(id string, body []byte) (retryAfter time.Duration, err error) {
	now := time.Now()
	signature, err := s.signer.Sign(id, now, body)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(s.life, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	response, err := s.http.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 64<<10) // so that the connection can be used again
	switch {
	case response.StatusCode/100 == 2:
		return 0, nil
	case response.StatusCode == http.StatusGone:
		return 0, ErrGone
	}
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
	return time.Duration(seconds) * time.Second, fmt.Errorf("the receiver answers %s", response.Status)
}
