package reviews

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net/url"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// pastSamples is how many ranges, and how many times, each site is asked about.
const pastSamples = 12

// readPast gives a checksum of each answer about a document's past that every site must give alike, by its query.
func (r *run) readPast(ctx context.Context, n *lab.Node, doc, version string, length int) (map[string]uint32, error) {
	path, past := "/v1/docs/"+doc+"/", map[string]uint32{}
	var errs []error
	note := func(query string, answer any, err error) {
		encoded, _ := json.Marshal(answer)
		past[query], errs = crc32.ChecksumIEEE(encoded), append(errs, err)
	}
	history := func(query string) {
		entries, err := list[json.RawMessage](ctx, r, n, path+query+"&at="+version, "entries")
		note(query, entries, err)
	}
	history("history?suggestions=true")
	for i := range pastSamples {
		from := length * i / pastSamples
		history(fmt.Sprintf("history?from=%d&to=%d", from, from+5*i))

		moment := r.began.Add(r.record.Duration * time.Duration(i) / pastSamples)
		query := "history/text?time=" + url.QueryEscape(moment.UTC().Format(time.RFC3339Nano))
		var then struct{ Version, Text string }
		err := r.insist(ctx, n, path+query, &then)
		note(query, then, err)
	}
	return past, errors.Join(errs...)
}

// past holds one site's answers about the past against another's.
func (j *judge) past(e, first *End) {
	for query, sum := range e.Past {
		if sum != first.Past[query] {
			j.find("histories-differ", "%s and %s give different answers to %s of %s", first.Site, e.Site, query, e.Doc)
		}
	}
}
