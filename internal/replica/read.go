package replica

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

func (read *Read) try(r *Replica, c *call) *problem.Error {
	d := r.doc(read.Doc)
	if d == nil {
		return r.refuseOnceFresh(c, errNoDocument)
	}
	newest := d.text.Version()
	after, at, since := mesh.Vector{}, newest, newest
	switch cmp.Or(r.parseInto(&after, d, read.After), r.parseInto(&at, d, read.At), r.parseInto(&since, d, read.Since)) {
	case errForged:
		return r.refuse(c, errForged)
	case errGivenUp:
		return r.refuseOnceFresh(c, errGivenUp)
	}
	switch {
	case read.Fresh && !r.sureFor(c):
		return r.awaitNews(c, errUnsure)
	case !newest.Includes(after.Join(at).Join(since)):
		return r.awaitNews(c, errBehind)
	case !at.Meet(since).Includes(d.text.Horizon()):
		return r.refuse(c, errTooOld)
	case !at.Includes(after):
		return r.refuse(c, problem.New(problem.BadRequest, "the version given as at does not include the one given as after: send only one"))
	}
	version := r.version(d)
	if at != newest {
		version = r.seal.version(d.name, d.forks.versionOf(at))
	}
	view := &View{At: at, Since: since, secret: r.seal.secret}
	if !read.Bare {
		view.Text = d.text.FreezeFor(at)
	}
	return r.answer(c, Answer{Version: version, View: view})
}

// parseInto leaves v as it is if there is no version.
func (r *Replica) parseInto(v *mesh.Vector, d *document, spelt string) *problem.Error {
	if spelt == "" {
		return nil
	}
	named, ok := r.seal.parse(d.name, spelt)
	switch {
	case !ok:
		return errForged
	case r.astray(d, named):
		return errGivenUp
	}
	*v = named.Vector
	return nil
}

func (list *List) try(r *Replica, c *call) *problem.Error {
	listed := func(name string) bool {
		return strings.HasPrefix(name, list.Prefix) && name > list.After && (list.System || !strings.Contains(name, "~"))
	}
	var names []string
	from, to := r.keys.named(tableDocs, max(list.Prefix, list.After)), kv.After(r.keys.named(tableDocs, list.Prefix))
	if string(from) < string(to) {
		r.fail(r.config.Disk.Scan(from, to, func(key, _ []byte) bool {
			if name := string(key[tableBytes:]); listed(name) {
				names = append(names, name)
			}
			return len(names) < list.Limit
		}))
	}
	for _, d := range r.docs.loaded {
		if listed(d.name) {
			names = append(names, d.name)
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return r.answer(c, Answer{Docs: names[:min(len(names), list.Limit)]})
}
