// Package clients runs every operation of every client against the faults between a client and its nodes.
package clients

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// A driver has one new client do some operations, which go by their names in OpenAPI.
type driver struct {
	has   []string
	lacks string // the names of those for which it has no call of their own
	// forgets is true of the command, whose runs share nothing.
	forgets bool
	run     func(s *scene, operations ...string) error
}

func TestTheGoClient(t *testing.T)         { check(t, goClient()) }
func TestTheCommand(t *testing.T)          { check(t, command(t)) }
func TestTheAgentsTools(t *testing.T)      { check(t, agentsTools(t)) }
func TestTheTypeScriptClient(t *testing.T) { check(t, typeScript(t)) }
func TestThePythonClient(t *testing.T)     { check(t, python(t)) }

func check(t *testing.T, d driver) {
	delays := lab.Triangle(2*time.Millisecond, 4*time.Millisecond, 6*time.Millisecond)
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Nodes: 2, Delays: &delays})
	var scenes errgroup.Group
	scenes.SetLimit(16)
	var count atomic.Int64
	play := func(name string, r route, f func(*scene)) {
		scenes.Go(func() error {
			t.Run(r.name+"/"+name, func(t *testing.T) { f(newScene(t, c, r, count.Add(1))) })
			return nil
		})
	}
	routes := routesOf(c)
	for _, fault := range []fault{timeout, lostAnswer, lateDuplicate, siteBehind} {
		for _, r := range routes {
			w, isWrite := writes[r.name]
			switch has := slices.Contains(d.has, r.name); {
			case !isWrite && !r.isRead():
				t.Errorf("%s is in no table", r.name)
			case d.forgets && (r.isRead() || fault == siteBehind):
			case has == slices.Contains(strings.Fields(d.lacks), r.name):
				t.Errorf("this client must either have %s or say that it lacks it", r.name)
			case has && isWrite && (fault != siteBehind || w.makesVersion):
				play(string(fault), r, func(s *scene) { checkWrite(s, d, w, fault) })
			case has && !isWrite && fault == siteBehind:
				play(string(fault), r, func(s *scene) { checkRead(s, d) })
			}
		}
	}
	_ = scenes.Wait()
}

// clusterWide has a lock for each write that is about no document of its own.
var clusterWide = map[string]*sync.Mutex{"setLimit": {}, "setRetention": {}}

// checkWrite holds that the write succeeds and is made once, that its late copy undoes nothing, and that its client then reads it.
func checkWrite(s *scene, d driver, w write, f fault) {
	if lock := clusterWide[s.route.name]; lock != nil {
		lock.Lock()
		defer lock.Unlock()
	}
	s.prepare(w)
	made := func() int { return strings.Count(s.ask("GET "+w.shownBy).Body, s.fill(w.shownAs)) }
	if made() != 0 {
		s.Fatalf("%s has %s already", w.shownBy, w.shownAs)
	}
	front, operations := s.openFronts(f, s.route), []string{s.route.name}
	if f == siteBehind {
		operations = append(operations, "read")
	}
	if err := d.run(s, operations...); err != nil && (w.mayRefuse == "" || !strings.Contains(err.Error(), w.mayRefuse)) {
		s.Fatal(err)
	}
	if front.check(); made() != 1 {
		s.Fatalf("%s does not have %s once: %v", w.shownBy, w.shownAs, s.ask("GET "+w.shownBy))
	}
	if f == lateDuplicate {
		s.perform(w.undoneBy...)
		before := made()
		if front.deliverLate(); made() != before {
			s.Errorf("the late copy was applied: %v", s.ask("GET "+w.shownBy))
		}
	}
}

func checkRead(s *scene, d driver) {
	s.prepare(write{})
	front := s.openFronts(siteBehind, route{pattern: "POST /v1/docs/{doc}/replace"})
	if err := d.run(s, "replace", s.route.name); err != nil {
		s.Fatal(err)
	}
	front.check()
}

type route struct{ name, pattern string }

func (r route) isRead() bool { return strings.HasPrefix(r.pattern, "GET ") }

// routesOf lists all writes that a client may repeat, and all reads of a document's newest version.
func routesOf(c labtest.Client) (routes []route) {
	type parameter struct{ Name string }
	var description struct {
		Paths map[string]map[string]struct {
			OperationID string
			Parameters  []parameter
		}
	}
	if err := json.Unmarshal([]byte(c.Do(c.Nodes[0], "", "GET /openapi.json", "").Body), &description); err != nil {
		c.Fatal(err)
	}
	for _, path := range slices.Sorted(maps.Keys(description.Paths)) {
		for method, operation := range description.Paths[path] {
			r := route{operation.OperationID, fmt.Sprint(strings.ToUpper(method), " ", path)}
			isVersioned := slices.Contains(operation.Parameters, parameter{"at"}) && slices.Contains(operation.Parameters, parameter{"fresh"})
			isAlwaysFresh := r.name == "exportWord"
			if r.isRead() && isVersioned && !isAlwaysFresh || !r.isRead() && notRepeated[r.name] == "" {
				routes = append(routes, r)
			}
		}
	}
	return routes
}
