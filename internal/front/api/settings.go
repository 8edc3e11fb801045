package api

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	maxKey = 128
	// mostETags and longestETag bound what a wall's or a revocation's record keeps for ever.
	mostETags   = 8
	longestETag = 32
)

// fenceParameters are the headers of a request that must keep its place, however late it arrives.
var (
	keyParameter    = parameter{"Idempotency-Key", header, "the same in every retry, which then gets the first answer"}
	fenceParameters = []parameter{{"If-Match", header, "the ETag that was read; 412 changed if that has changed since"}, keyParameter}
)

var errIfMatch = problem.New(problem.BadRequest, "If-Match must be * or up to %d ETags, each just as a GET gave it, with its quotation marks", mostETags)

// fence reads those headers.
func (c *call) fence() (f admin.Fence, err error) {
	keys := c.r.Header.Values("Idempotency-Key")
	if len(keys) > 0 {
		f.Key = keys[0]
		if len(keys) > 1 || f.Key == "" || len(f.Key) > maxKey || strings.ContainsFunc(f.Key, func(r rune) bool { return r < ' ' || r > '~' }) {
			return f, problem.New(problem.BadRequest, "Idempotency-Key must be given once, as 1 to %d printable ASCII characters", maxKey)
		}
	}
	lists := c.r.Header.Values("If-Match")
	if len(lists) == 0 || slices.Equal(lists, []string{"*"}) {
		return f, nil
	}
	for etag := range strings.SplitSeq(strings.Join(lists, ","), ",") {
		etag = strings.TrimSpace(etag)
		// A proxy that compresses marks an ETag as weak, or appends "-gzip". Ours name a setting's version, which that
		// does not change.
		opaque, opens := strings.CutPrefix(strings.TrimPrefix(etag, "W/"), `"`)
		opaque, closes := strings.CutSuffix(opaque, `"`)
		opaque = strings.TrimSuffix(opaque, "-gzip")
		if !opens || !closes || len(f.IfMatch) == mostETags {
			return f, errIfMatch
		}
		if len(opaque) > longestETag {
			opaque = "" // It matches none.
		}
		f.IfMatch = append(f.IfMatch, opaque)
	}
	return f, nil
}

func (c *call) setETag(version string) { c.w.Header().Set("ETag", `"`+version+`"`) }

// readSetting reads a setting of the route's document, or of the cluster if it has none, and gives the answer its ETag.
func (c *call) readSetting(kind setting.Kind, fresh bool) (admin.Setting, error) {
	read, err := admin.SettingOp.Do(&c.req, admin.SettingQuery{Doc: c.doc, Kind: kind, Fresh: fresh})
	if err == nil {
		c.setETag(read.ETag)
	}
	return read, err
}

// changeSetting is the same for a change, to which it adds the request's document and fence.
func (c *call) changeSetting(change admin.SettingChange) (admin.Setting, error) {
	fence, err := c.fence()
	if err != nil {
		return admin.Setting{}, err
	}
	return c.changeSettingUnder(fence, change)
}

func (c *call) changeSettingUnder(fence admin.Fence, change admin.SettingChange) (changed admin.Setting, err error) {
	change.Doc, change.Fence = c.doc, fence
	if changed, err = admin.ChangeSettingOp.Do(&c.req, change); err == nil {
		c.setETag(changed.ETag)
	}
	return changed, err
}
