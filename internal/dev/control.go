package dev

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/lab"
)

// State is the answer to every control request.
type State struct {
	Control string      `json:"control"`
	Sites   []Site      `json:"sites"`
	Cuts    [][2]string `json:"cuts"` // the pairs of sites whose link is cut

	// People is only in what "quillmesh dev" prints as it starts. The control endpoint never gives a credential.
	People []Person `json:"people,omitempty"`
}

type Site struct {
	Name  string `json:"name"`
	Cut   bool   `json:"cut"` // from both others
	Nodes []Node `json:"nodes"`
}

type Node struct {
	Name  string    `json:"name"`
	URL   string    `json:"url"`
	State lab.State `json:"state"`
}

// Order is the body of a control request.
type Order struct {
	Target string `json:"target"` // a site or a node; for heal, "" means all
	Other  string `json:"other"`  // for cut and heal, the far end of one link; "" means every link
	Wait   bool   `json:"wait"`   // answer only once the nodes have noticed that their links are up
}

// An Action is one thing that the control endpoint does, at POST /<Name>.
type Action struct {
	Name, Summary string
	Links         bool // it acts on links, and so takes Order.Other
	do            func(c *lab.Cluster, target, other lab.Group) error
}

// Actions lists them all.
var Actions = []Action{
	{"cut", "Silently cut a site or node off from the rest, or from one other", true,
		func(c *lab.Cluster, target, other lab.Group) error { c.Cut(target, other, lab.Silent); return nil }},
	{"heal", "Mend every link, those of one site or node, or just one", true,
		func(c *lab.Cluster, target, other lab.Group) error { c.HealBetween(target, other); return nil }},
	{"kill", "Kill a site or node, as a crash would", false,
		func(_ *lab.Cluster, target, _ lab.Group) error { target.Kill(); return nil }},
	{"stop", "Stop a site or node cleanly, as for an upgrade", false,
		func(_ *lab.Cluster, target, _ lab.Group) error { return target.Stop() }},
	{"restart", "Start a site or node again on its disk", false,
		func(_ *lab.Cluster, target, _ lab.Group) error { return target.Restart() }},
	{"pause", "Freeze a site or node", false,
		func(_ *lab.Cluster, target, _ lab.Group) error { target.Pause(); return nil }},
	{"resume", "Wake a frozen site or node", false,
		func(_ *lab.Cluster, target, _ lab.Group) error { target.Resume(); return nil }},
	{"wipe", "Kill a site or node and empty its disk", false,
		func(_ *lab.Cluster, target, _ lab.Group) error { return target.Wipe() }},
}

type control struct {
	cluster *lab.Cluster
	url     string
}

func (c control) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Any page that the user has open can send requests to loopback. Only the nodes' own may.
	origin := r.Header.Get("Origin")
	if byNumber("http://"+r.Host) != c.url || origin != "" && !slices.Contains(c.cluster.Nodes.URLs(), byNumber(origin)) {
		http.Error(w, "only this cluster's pages and commands may control it", http.StatusForbidden)
		return
	}
	if origin != "" {
		w.Header().Set("Access-Control-Allow-Origin", origin)
		w.Header().Set("Access-Control-Allow-Headers", "Content-Type")
	}
	action := slices.IndexFunc(Actions, func(a Action) bool { return r.URL.Path == "/"+a.Name })
	switch {
	case r.Method == http.MethodOptions:
		return
	case r.Method == http.MethodPost && action >= 0:
		var order Order
		err := json.NewDecoder(io.LimitReader(r.Body, 1<<10)).Decode(&order)
		if err == nil || err == io.EOF {
			err = c.obey(Actions[action], order)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		if order.Wait {
			c.awaitLinks(r.Context())
		}
	case r.Method != http.MethodGet || r.URL.Path != "/state":
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(c.state())
}

func byNumber(url string) string { return strings.Replace(url, "://localhost:", "://127.0.0.1:", 1) }

func (c control) obey(action Action, order Order) error {
	if order.Target == "" && action.Name == "heal" {
		c.cluster.Heal()
		return nil
	}
	target, err := c.find(order.Target)
	other := c.cluster.Except(target)
	if err == nil && order.Other != "" {
		other, err = c.find(order.Other)
	}
	if err != nil {
		return err
	}
	return action.do(c.cluster, target, other)
}

func (c control) find(name string) (lab.Group, error) {
	if nodes := c.cluster.Find(name); len(nodes) > 0 {
		return nodes, nil
	}
	return nil, fmt.Errorf("%q is not a site or a node: the sites are %s", name, strings.Join(lab.Sites, ", "))
}

func (c control) state() State {
	state := State{Control: c.url, Cuts: [][2]string{}}
	for i, name := range lab.Sites {
		site := Site{Name: name, Cut: true}
		for _, n := range c.cluster.Site(name) {
			site.Nodes = append(site.Nodes, Node{n.Name, n.URL, n.State()})
		}
		for j, other := range lab.Sites {
			cut := i == j || c.cluster.IsCut(c.cluster.Site(name), c.cluster.Site(other))
			site.Cut = site.Cut && cut
			if cut && i < j {
				state.Cuts = append(state.Cuts, [2]string{name, other})
			}
		}
		state.Sites = append(state.Sites, site)
	}
	return state
}

// Send has the playground at a control URL carry out an action.
func Send(ctx context.Context, url, action string, order Order) (state State, err error) {
	body, _ := json.Marshal(order)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/"+action, bytes.NewReader(body))
	if err != nil {
		return state, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return state, fmt.Errorf("%w: start quillmesh dev first, or give its --port", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(response.Body)
		return state, errors.New(strings.TrimSpace(string(reason)))
	}
	err = json.NewDecoder(response.Body).Decode(&state)
	return state, err
}
