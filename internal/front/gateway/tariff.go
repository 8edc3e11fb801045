package gateway

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A tariff is the terms for which a provider has other rates than a model's usual ones. A price describes only the usual,
// so a call on other terms is left unpriced. A request asks for some, and an answer may say which it got. Each is "" if it is not said.
type tariff struct {
	tier, region string
	cacheLife    string // the longest for which tokens were written to the cache
}

// or takes from the request what the answer does not say.
func (t tariff) or(asked tariff) tariff {
	return tariff{cmp.Or(t.tier, asked.tier), cmp.Or(t.region, asked.region), cmp.Or(t.cacheLife, asked.cacheLife)}
}

func (t tariff) isUsual(cacheWrites int64) bool {
	return slices.Contains([]string{"", "auto", "default", "standard", "standard_only", "on_demand"}, t.tier) &&
		slices.Contains([]string{"", "global", "not_available"}, t.region) && (cacheWrites == 0 || cmp.Or(t.cacheLife, usualCacheLife) == usualCacheLife)
}

const usualCacheLife = "5m"

// tariffAskedIn reads a request that has been checked.
func tariffAskedIn(f fields) tariff {
	asked := tariff{tier: nameIn(f["service_tier"]), region: nameIn(f["inference_geo"])}
	var visit func(value jsontext.Value)
	note := func(control jsontext.Value) {
		var cache struct {
			Life string `json:"ttl"`
		}
		if json.Unmarshal(control, &cache, lenient) == nil && cache.Life != "" && cache.Life != usualCacheLife {
			asked.cacheLife = cache.Life
		}
	}
	visit = func(list jsontext.Value) {
		var parts []struct {
			Control jsontext.Value `json:"cache_control"`
			Content jsontext.Value `json:"content"`
		}
		if bytes.Contains(list, []byte(`"ttl"`)) && json.Unmarshal(list, &parts, lenient) == nil {
			for _, part := range parts {
				note(part.Control)
				visit(part.Content)
			}
		}
	}
	note(f["cache_control"])
	for _, list := range []string{"system", "tools", "messages"} {
		visit(f[list])
	}
	return asked
}

// nameIn gives "" for anything but a string, since a field that cannot be read must not cost a call its usage.
func nameIn(value jsontext.Value) (name string) {
	_ = json.Unmarshal(value, &name)
	return name
}

// cacheLifeIn reads Anthropic's count of the tokens that were written to each of its caches.
func cacheLifeIn(written jsontext.Value) string {
	var byLife map[string]int64
	if json.Unmarshal(written, &byLife, lenient) != nil || len(byLife) == 0 {
		return ""
	}
	for life, tokens := range byLife {
		if tokens > 0 && life != "ephemeral_"+usualCacheLife+"_input_tokens" {
			return life
		}
	}
	return usualCacheLife
}
