package gateway

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/textfile"
)

// Provider is where one dialect's calls go.
type Provider struct {
	URL        string        // the base URL that its own SDK takes
	key        func() string // a function, so that no dump of a configuration shows the key
	models     []string      // that the operator has listed
	onLoopback bool
	thirdParty bool // its host is not OpenAI's, Anthropic's or this machine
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
	own := strings.HasSuffix(u.Hostname(), ".openai.com") || strings.HasSuffix(u.Hostname(), ".anthropic.com")
	return Provider{URL: strings.TrimSuffix(base, "/"), key: func() string { return key }, onLoopback: onLoopback, thirdParty: !own && !onLoopback}, nil
}

// checkModel refuses a model that may fetch input by itself, which nothing else in a request would show.
// Only the operator can know that of a third party's names. A router on loopback is the operator's own, and has its own list.
func (p Provider) checkModel(dialect, model string) error {
	switch {
	case slices.Contains(p.models, model):
		return nil
	case len(p.models) > 0:
		return problem.New(problem.BadRequest, "the operator allows only these models: %s", strings.Join(p.models, ", "))
	case p.thirdParty:
		return errMaySearch(dialect, model)
	}
	base, isFineTuned := strings.CutPrefix(strings.ToLower(model), "ft:")
	if isFineTuned {
		base, _, _ = strings.Cut(base, ":")
	}
	// That one name has the letters, and does not search.
	searches := strings.Contains(strings.ReplaceAll(base, "rosalind-research", ""), "search") || strings.Contains(base, ":online")
	if routed := strings.ContainsAny(base, "/:@"); searches || routed && !p.onLoopback {
		return errMaySearch(dialect, model)
	}
	return nil
}

// isPro knows OpenAI's names for the models that may reason as its mode "pro" does.
func isPro(model string) bool {
	return slices.Contains(strings.Split(strings.ToLower(model), "-"), "pro")
}

var errMayRepeat = problem.New(problem.BadRequest, `Quillmesh must know the most that a call can cost, and a "pro" model may work beyond its cap: `+
	"choose another, or have the operator list it with --provider-model openai=NAME if it does not")

func errMaySearch(dialect, model string) error {
	return problem.New(problem.BadRequest, "Quillmesh must know the most that a call can cost, and the model %q may search the web by itself: "+
		"choose another, or have the operator list it with --provider-model %s=NAME if it does not", model, dialect)
}

// ParseProviders reads flags of the form NAME=URL, NAME=FILE for their keys, and NAME=MODEL.
// A provider with no key file takes its key from the environment.
func ParseProviders(urls, keyFiles, models []string) (Providers, error) {
	if err := cmp.Or(checkOneEach("--provider", urls), checkOneEach("--provider-key", keyFiles)); err != nil {
		return nil, err
	}
	keys := map[string]string{}
	for _, flag := range keyFiles {
		dialect, file, err := splitFlag(flag)
		if err != nil {
			return nil, err
		}
		key, err := textfile.Read(file)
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
	for _, flag := range models {
		dialect, model, err := splitFlag(flag)
		if err != nil {
			return nil, err
		}
		provider, given := providers[dialect.Name]
		if !given {
			return nil, fmt.Errorf("--provider-model %s needs --provider %s=URL", flag, dialect.Name)
		}
		provider.models = append(provider.models, model)
		providers[dialect.Name] = provider
	}
	return providers, nil
}

// checkOneEach refuses two values for one provider, since calls or a key would go where the operator may not expect.
func checkOneEach(name string, flags []string) error {
	values := map[*Dialect]string{}
	for _, flag := range flags {
		dialect, value, err := splitFlag(flag)
		if err != nil {
			return err
		}
		if earlier, given := values[dialect]; given && earlier != value {
			return fmt.Errorf("%s %s= is given twice, and a node can use only one: take the other away", name, dialect.Name)
		}
		values[dialect] = value
	}
	return nil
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
