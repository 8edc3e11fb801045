package access

import (
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/identity/latest"
)

// Price is what a model's tokens cost from some time on.
type Price struct {
	FromMS int64
	pool.Counts
}

// spending has the caps by their IDs, and each model's prices in order of time.
type spending struct {
	caps   map[string]latest.Values[capValue]
	prices map[string]latest.Values[[]Price]

	spellings       map[string][]string // of the caps' IDs that have capitals, by the ID in lower case
	ignoresCaseFrom pool.Date           // 0 unless the cluster was upgraded
}

type capValue struct {
	id    string
	limit int64
}

func (s *spending) apply(c SettingChange, replaced latest.Replaced) {
	if s.caps == nil {
		s.caps, s.prices, s.spellings = map[string]latest.Values[capValue]{}, map[string]latest.Values[[]Price]{}, map[string][]string{}
	}
	name := strings.Clone(c.Name)
	if c.Kind == OfPrices {
		s.prices[name] = s.prices[name].With(latest.Value[[]Price]{Change: c.Change, Is: c.Prices}, c.Replaces, replaced)
		return
	}
	if lower := pool.InLowerCase(name); lower != name && !slices.Contains(s.spellings[lower], name) {
		s.spellings[lower] = append(s.spellings[lower], name)
	}
	s.caps[name] = s.caps[name].With(latest.Value[capValue]{Change: c.Change, Is: capValue{name, c.Cap}}, c.Replaces, replaced)
}

// CapState is a cap as it binds.
type CapState struct {
	ID       string // as the change that holds spelt it
	Limit    int64  // or pool.NoLimit
	Changes  latest.Changes
	Conflict bool // changes that differ have raced, and this is the lowest of them
}

func (t *Table) capState(id string) CapState {
	values := t.valuesOfCap(id)
	state := CapState{ID: id, Limit: pool.NoLimit, Changes: values.Changes()}
	for i, v := range values.Binding() {
		if i == 0 || v.Is.limit != pool.NoLimit && (state.Limit == pool.NoLimit || v.Is.limit < state.Limit) {
			state.ID, state.Limit = v.Is.id, v.Is.limit
		}
		state.Conflict = state.Conflict || v.Is.limit != values[0].Is.limit
	}
	return state
}

// BindCaps has the table keep the pool's caps up to date. It must be called before any setting is applied.
func (t *Table) BindCaps(caps *pool.Caps) { t.bound = caps }

// Cap has no limit if it has never been set.
func (t *Table) Cap(id string) CapState {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.capState(id)
}

// Caps lists those that have a limit, in order of their IDs.
func (t *Table) Caps(after string, limit int, wanted func(id string) bool) (caps []CapState) {
	t.mu.RLock()
	ids := slices.Collect(maps.Keys(t.settings.caps))
	t.mu.RUnlock()
	slices.Sort(ids)
	for _, id := range ids {
		if id <= after || len(caps) == limit {
			continue
		}
		if state := t.Cap(id); state.ID == id && state.Limit != pool.NoLimit && wanted(id) {
			caps = append(caps, state)
		}
	}
	return caps
}

// RatesAt gives what a call of a model costs if it begins at that time. Of changes that have raced, the higher rates hold.
func (t *Table) RatesAt(model string, unixMS int64) pool.Rates {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return ratesAt(t.settings.prices[model], unixMS)
}

func ratesAt(values latest.Values[[]Price], unixMS int64) (rates pool.Rates) {
	for _, v := range values.Binding() {
		for _, price := range slices.Backward(v.Is) {
			if price.FromMS <= unixMS {
				rates = rates.Higher(pool.Rates{Counts: price.Counts, Known: true})
				break
			}
		}
	}
	return rates
}

// PriceState is a model's prices as they hold.
type PriceState struct {
	Model    string
	Prices   []Price
	Changes  latest.Changes
	Conflict bool // changes that differ have raced, and these are the higher rates at each time
}

// Prices has none for a model that has never been given any.
func (t *Table) Prices(model string) PriceState {
	t.mu.RLock()
	defer t.mu.RUnlock()
	values := t.settings.prices[model]
	state, times := PriceState{Model: model, Changes: values.Changes()}, []int64{}
	for _, v := range values.Binding() {
		state.Conflict = state.Conflict || !slices.Equal(v.Is, values[0].Is)
		for _, price := range v.Is {
			times = append(times, price.FromMS)
		}
	}
	slices.Sort(times)
	for _, from := range slices.Compact(times) {
		state.Prices = append(state.Prices, Price{from, ratesAt(values, from).Counts})
	}
	return state
}

// PricedModels lists, in order, those whose prices have ever been set.
func (t *Table) PricedModels() []string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Sorted(maps.Keys(t.settings.prices))
}
