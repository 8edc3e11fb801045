package bench

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// timeRecovery reports how long after a moment each route first answers, at the slowest site. All are asked at once.
func (r *run) timeRecovery(ctx context.Context, since time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	routes := []struct{ name, path string }{
		{"edit", "/edits"}, {"read", ""}, {"search", "/search?q=Supplier"}, {"outline", "/outline"}, {"history", "/history"},
		{"structure", "/structure"}, {"clause", "/clause?around=1000"}, {"to_check", "/to-check"},
		{"suggestions", "/suggestions"}, {"comments", "/comments"}, {"conflicts", "/conflicts"}, {"docx", "/docx"},
	}
	waits := make([]time.Duration, len(routes)*len(r.homes))
	each(ctx, len(waits), func(ctx context.Context, i int) error {
		route, home, method, body := routes[i/len(r.homes)], r.homes[i%len(r.homes)], http.MethodGet, ""
		if route.name == "edit" {
			method, body = http.MethodPost, r.fullStopAt(home)
		}
		err := until(ctx, 100*time.Millisecond, func() error {
			_, err := r.request(ctx, method, r.docs[0].sender(home).url+"/v1/docs/"+r.Doc+route.path, body)
			return err
		})
		if waits[i] = r.now() - since; err != nil {
			waits[i] = never
			r.fail("never answered after the load", "%s at %s: %v", route.name, home.name, err)
		}
		return nil
	})
	for i, route := range routes {
		r.figure("after_"+route.name+"_ms", spread(waits[i*len(r.homes):][:len(r.homes)]).Max)
	}
	r.figure("after_all_ms", spread(waits).Max)
}

// fullStopAt is a new edit of the first document, on the newest version that a site's watcher has.
func (r *run) fullStopAt(home *site) string {
	base := r.docs[0].mirrors[home.index].newest.Load()
	_, id := r.reviewers.nextID()
	return fmt.Sprintf(`{"id":%q,"base":%q,"patches":[{"at":%d,"insert":"."}]}`, r.prefix+id, base.version, base.clauses[0].to)
}
