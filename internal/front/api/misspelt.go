package api

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/problem"
)

// The PUT of a matter or a budget replaces all its fields, and unknown fields are ignored. So {"restriced": true} would lift a restriction.
// Such a body is refused if it leaves out a field that now restricts, and has an unknown one that is all but spelt like it.
// Any other unknown field is ignored, as the API promises.

// A replacement is the PUT of such a setting.
type replacement struct {
	body []byte
	// answer is an example of what a GET gives. Its fields are all known, since a program may send that back with one taken out.
	answer any
	// read gives the setting's version, and the names of its fields that now restrict.
	read   func() (version string, restricting []string, err error)
	change func(admin.Fence) error
}

// matchesNone is no setting's version. A change that names it does nothing, and a retry still gets its first answer.
const matchesNone = ""

func (c *call) replaceSetting(r replacement) error {
	asked, err := c.fence()
	var given map[string]jsontext.Value
	if err = cmp.Or(err, json.Unmarshal(r.body, &given)); err != nil {
		return err
	}
	known := fieldsOf(reflect.TypeOf(r.answer)).names
	unknown := slices.DeleteFunc(slices.Sorted(maps.Keys(given)), func(name string) bool { return slices.Contains(known, name) })
	misspelt := map[string]string{} // by the field that is left out
	for _, name := range known {
		if i := slices.IndexFunc(unknown, func(u string) bool { return isNearMiss(u, name) }); i >= 0 && given[name] == nil {
			misspelt[name] = unknown[i]
		}
	}
	if len(misspelt) == 0 {
		return r.change(asked)
	}
	for {
		version, restricting, err := r.read()
		if err = cmp.Or(err, node.Ended(c.r.Context())); err != nil {
			return err
		}
		var slip error
		if i := slices.IndexFunc(restricting, func(name string) bool { return misspelt[name] != "" }); i >= 0 {
			slip = problem.New(problem.BadRequest, "this has the unknown field %.100q, and would lift %q by leaving it out, so nothing was changed: "+
				"mend the spelling, or take the unknown field out", misspelt[restricting[i]], restricting[i])
		}
		switch {
		case slip != nil && slices.Contains(asked.IfMatch, version):
			return slip
		case len(asked.IfMatch) > 0: // It can replace only the version that was judged.
			return r.change(asked)
		case slip != nil:
			version = matchesNone
		}
		// It names a version, so that it cannot lift a restriction which comes meanwhile.
		if err := r.change(admin.Fence{Key: asked.Key, IfMatch: []string{version}, Implied: true}); !problem.Has(err, problem.Changed) {
			return err
		} else if slip != nil {
			return slip
		}
	}
}

// isNearMiss allows one letter in three to be added, lost or changed. To swap two costs as much as to change one.
func isNearMiss(given, name string) bool {
	return isWithin(len(name)/3, strings.ToLower(given), name)
}

func isWithin(slips int, a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	if a == "" || b == "" || slips == 0 {
		return max(len(a), len(b)) <= slips
	}
	isSwap := len(a) > 1 && len(b) > 1 && a[0] == b[1] && a[1] == b[0]
	return isWithin(slips-1, a[1:], b) || isWithin(slips-1, a, b[1:]) || isWithin(slips-1, a[1:], b[1:]) || isSwap && isWithin(slips-1, a[2:], b[2:])
}
