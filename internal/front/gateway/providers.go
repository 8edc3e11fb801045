package gateway

import (
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"strings"
)

// Provider is where one dialect's calls go.
type Provider struct {
	URL string        // the base URL that its own SDK takes
	key func() string // a function, so that no dump of a configuration shows the key
}

// Providers are keyed by their dialect's name.
type Providers map[string]Provider

// NewProvider checks a base URL. The key travels to it, so it must be https, or on loopback.
func NewProvider(base, key string) (Provider, error) {
	u, err := url.Parse(base)
	if err != nil || u.Host == "" || u.User != nil || u.RawQuery != "" {
		return Provider{}, fmt.Errorf("a provider's URL must be the base URL that its SDK takes, such as https://api.openai.com/v1")
	}
	address, _ := netip.ParseAddr(u.Hostname())
	onLoopback := address.IsLoopback() || u.Hostname() == "localhost"
	if u.Scheme != "https" && (u.Scheme != "http" || !onLoopback) {
		return Provider{}, fmt.Errorf("%s must begin with https://, unless it is on loopback", base)
	}
	return Provider{strings.TrimSuffix(base, "/"), func() string { return key }}, nil
}

// ParseProviders reads flags of the form NAME=URL, and NAME=FILE for their keys.
// A provider with no key file takes its key from the environment.
func ParseProviders(urls, keyFiles []string) (Providers, error) {
	keys := map[string]string{}
	for _, flag := range keyFiles {
		dialect, file, err := splitFlag(flag)
		if err != nil {
			return nil, err
		}
		key, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		keys[dialect.Name] = string(key)
	}
	providers := Providers{}
	for _, flag := range urls {
		dialect, base, err := splitFlag(flag)
		if err != nil {
			return nil, err
		}
		key, inFile := keys[dialect.Name]
		if !inFile {
			key = os.Getenv(dialect.KeyVariable())
		}
		if providers[dialect.Name], err = NewProvider(base, strings.TrimSpace(key)); err != nil {
			return nil, err
		}
	}
	return providers, nil
}

func splitFlag(flag string) (*Dialect, string, error) {
	name, value, _ := strings.Cut(flag, "=")
	for _, dialect := range Dialects {
		if dialect.Name == name && value != "" {
			return dialect, value, nil
		}
	}
	return nil, "", fmt.Errorf("a provider's flag must begin with openai= or anthropic=")
}
