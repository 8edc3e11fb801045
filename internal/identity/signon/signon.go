// Package signon exchanges a login at an OpenID Connect provider (code flow, with PKCE) for a credential of the cluster.
// Every node checks that credential by itself, so the provider is needed only at the moment of signing in.
//
// Nodes keep nothing between the two steps, so any node can finish what another began. The browser keeps one random
// secret, from which the state, the nonce and the PKCE verifier are all derived, and which it never shows the provider.
package signon

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/time/rate"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// rediscoverAfter is short, so that a browser is seldom sent to a provider that is down.
	rediscoverAfter = 2 * time.Second
	providerTimeout = 3 * time.Second
	// maxCalls bounds the calls to the provider that strangers can have a node make at once.
	maxCalls = 32
	// keysNotFetched begins an error for which the library has no type.
	keysNotFetched = "failed to verify signature: fetching keys"
)

var (
	errDown  = problem.New(problem.SignOnDown, "this node cannot reach the identity provider: try another site, or again later")
	errBusy  = problem.New(problem.Overloaded, "too many people are signing in at this node: try another")
	errState = problem.New(problem.Unauthenticated, "this sign-in was not begun in this tab: sign in again")
	errCode  = problem.New(problem.Unauthenticated, "the identity provider refused the code, which may be old or used: sign in again")
)

// sometimes spaces out warnings, which strangers can cause.
var sometimes = rate.Sometimes{Interval: 10 * time.Second}

// Service is safe for concurrent use. Its errors are [*problem.Error].
type Service struct {
	config     Config
	secret     string
	key        *auth.SignOnKey
	http       *http.Client
	calls      chan struct{}
	discovered atomic.Pointer[discovery]
}

type discovery struct {
	*oidc.Provider
	at time.Time
}

// New calls nobody, so a node starts while the provider is down. The client's secret may be empty.
func New(config Config, clientSecret string, key *auth.SignOnKey) *Service {
	// A request that times out closes its connection. Under HTTP/2 the next would take the same one, though it had gone silent.
	var http1 http.Protocols
	http1.SetHTTP1(true)
	transport := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		Protocols:           &http1,
		TLSClientConfig:     &tls.Config{MinVersion: tls.VersionTLS12},
		TLSHandshakeTimeout: 10 * time.Second,
		IdleConnTimeout:     90 * time.Second,
	}
	return &Service{
		config: config.withDefaults(), secret: clientSecret, key: key,
		http: &http.Client{Transport: transport, Timeout: providerTimeout}, calls: make(chan struct{}, maxCalls),
	}
}

func derive(purpose, secret string) string {
	digest := sha256.Sum256([]byte(purpose + " " + secret))
	return base64.RawURLEncoding.EncodeToString(digest[:])
}

// withProvider runs call as one of the maxCalls.
func (s *Service) withProvider(ctx context.Context, redirect string, call func(context.Context, *oidc.Provider, *oauth2.Config) error) error {
	select {
	case s.calls <- struct{}{}:
		defer func() { <-s.calls }()
	default:
		return errBusy
	}
	ctx = oidc.ClientContext(ctx, s.http)
	found := s.discovered.Load()
	if found == nil || time.Since(found.at) > rediscoverAfter {
		provider, err := oidc.NewProvider(ctx, s.config.Issuer)
		if err != nil {
			return down(err)
		}
		found = &discovery{provider, time.Now()}
		s.discovered.Store(found)
	}
	client := &oauth2.Config{
		ClientID: s.config.ClientID, ClientSecret: s.secret, Endpoint: found.Endpoint(), RedirectURL: redirect,
		Scopes: append([]string{oidc.ScopeOpenID}, s.config.Scopes...),
	}
	if s.secret == "" {
		client.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	if !isSafeURL(client.Endpoint.AuthURL) || !isSafeURL(client.Endpoint.TokenURL) {
		return down(errors.New("its endpoints are not https"))
	}
	return call(ctx, found.Provider, client)
}

func down(err error) error {
	sometimes.Do(func() { slog.Warn("cannot use the identity provider", "error", err) })
	return errDown
}

// Begin returns the provider's page, and the secret that the browser must bring to Finish. The caller has checked redirect.
// A silent sign-in shows no page, and works only if the person is logged in at the provider. Any other asks them to log in afresh.
func (s *Service) Begin(ctx context.Context, redirect string, silent bool) (page, secret string, err error) {
	secret = rand.Text()
	prompt := "login"
	if silent {
		prompt = "none"
	}
	// A credential's life counts from the login, so an older login would leave it less than half.
	maxAge := strconv.Itoa(int(s.config.Lifetime.Seconds() / 2))
	err = s.withProvider(ctx, redirect, func(_ context.Context, _ *oidc.Provider, client *oauth2.Config) error {
		page = client.AuthCodeURL(derive("state", secret), oidc.Nonce(derive("nonce", secret)), oauth2.S256ChallengeOption(derive("verifier", secret)),
			oauth2.SetAuthURLParam("prompt", prompt), oauth2.SetAuthURLParam("max_age", maxAge))
		return nil
	})
	return page, secret, err
}

// Return is what a browser brings back from the provider.
type Return struct {
	Redirect string `json:"redirect" jsonschema:"as it was at the beginning"`
	Secret   string `json:"secret" jsonschema:"from the beginning"`
	Code     string `json:"code"`
	State    string `json:"state"`
}

// Finish redeems the code, and returns a credential. The caller has checked the redirect.
// lastRevocation gives the time of a name's, or zero.
func (s *Service) Finish(ctx context.Context, r Return, lastRevocation func(name string) time.Time) (credential string, err error) {
	if r.Secret == "" || subtle.ConstantTimeCompare([]byte(r.State), []byte(derive("state", r.Secret))) != 1 {
		return "", errState
	}
	err = s.withProvider(ctx, r.Redirect, func(ctx context.Context, provider *oidc.Provider, client *oauth2.Config) error {
		asked := time.Now()
		tokens, err := client.Exchange(ctx, r.Code, oauth2.VerifierOption(derive("verifier", r.Secret)))
		if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok && refusal.ErrorCode == "invalid_grant" {
			return errCode
		} else if err != nil {
			return down(err)
		}
		raw, _ := tokens.Extra("id_token").(string)
		token, err := provider.Verifier(&oidc.Config{ClientID: s.config.ClientID}).Verify(ctx, raw)
		if err != nil && strings.HasPrefix(err.Error(), keysNotFetched) {
			return down(err)
		} else if err != nil {
			return badToken(err)
		}
		if token.Nonce != derive("nonce", r.Secret) {
			return badToken(errors.New("it was made for another sign-in"))
		}
		claims, err := s.claimsOf(ctx, provider, token, tokens)
		if err == nil {
			credential, err = s.issue(token, claims, asked, lastRevocation)
		}
		return err
	})
	return credential, err
}

func badToken(why error) error {
	return problem.New(problem.Unauthenticated, "the identity provider's token was refused: %.200v", why)
}
