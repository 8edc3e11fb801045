package text

import "quillmesh.dev/quillmesh/internal/mesh"

// dot names a site's nth edit: the low 30 bits of n, then two bits of site.
// Dots are compared modulo 2^30, so n may grow for ever: Tidy removes every
// dot long before it is half that far behind.
//
// The fourth value of the site bits is for names that belong to no site.
// Those without the top bit are in every version, and the rest in none.
type dot uint32

const (
	noSite  = 3
	dotMask = 1<<30 - 1

	near  dot = 0<<2 | noSite  // as an origin: the nearest settled segment on that side
	far   dot = 1<<2 | noSite  // as an origin: a settled segment beyond the nearest
	never dot = 1<<31 | noSite // as a deletion: there has been none
)

func dotOf(site mesh.Site, n uint64) dot { return dot(n)<<2 | dot(site) }

// settledBy stands for the dot of settled text, of which only the author is remembered.
func settledBy(a authorID) dot { return dot(a)<<2 | noSite }

func (d dot) site() mesh.Site { return mesh.Site(d & 3) }
func (d dot) real() bool      { return d&3 != noSite }

// after compares two dots of one site.
func (d dot) after(e dot) bool { return int32(d-e) > 0 }

// age counts the edits that d's site has made since d, up to version now.
func (d dot) age(now mesh.Vector) uint64 { return uint64(dotOf(d.site(), now[d.site()])-d) >> 2 }

// dots are concurrent edits with one effect, so at most one from each site.
// They are in the order of their arrival, and padded with never.
type dots [mesh.Sites]dot

func only(d dot) dots { return dots{d, never, never} }

func (ds dots) with(d dot) dots {
	if ds[1] == never {
		ds[1] = d
	} else {
		ds[2] = d
	}
	return ds
}

// frontier holds a dot for each value of the site bits.
type frontier [4]dot

// versionSet is a version, in the form that tests dots quickly.
type versionSet struct {
	vector mesh.Vector
	last   frontier
}

func versionSetOf(v mesh.Vector) versionSet {
	return versionSet{v, frontier{dotOf(0, v[0]), dotOf(1, v[1]), dotOf(2, v[2]), 1<<31 - 1}}
}

// lacks is all ones if d is outside the version, and zero otherwise.
func (v *versionSet) lacks(d dot) int { return int(int32(v.last[d&3]-d) >> 31) }

func (v *versionSet) has(d dot) bool      { return int32(v.last[d&3]-d) >= 0 }
func (v *versionSet) hasAny(ds dots) bool { return v.has(ds[0]) || v.has(ds[1]) || v.has(ds[2]) }

// earliest keeps the first of the dots that it is shown, for each site.
type earliest frontier

var (
	noEarliest      = earliest{never, never, never, never}
	settledEarliest = earliest{never, never, never, near}
)

func (e *earliest) note(d dot) {
	if old := e[d&3]; old == never || old.after(d) {
		e[d&3] = d
	}
}

// anyIn reports whether any dot that e was shown is in v.
func (e *earliest) anyIn(v *versionSet) bool {
	return v.has(e[3]) || v.has(e[0]) || v.has(e[1]) || v.has(e[2])
}

// latest keeps the last of the real dots that it is shown, for each site.
type latest frontier

var noLatest = latest{near, near, near, near}

func (l *latest) note(d dot) {
	if old := l[d&3]; d.real() && (old == near || d.after(old)) {
		l[d&3] = d
	}
}

func (l *latest) forget(v *versionSet) {
	for site, d := range l {
		if v.has(d) {
			l[site] = near
		}
	}
}

// allIn reports whether every dot that l was shown is in v.
func (l *latest) allIn(v *versionSet) bool { return v.has(l[0]) && v.has(l[1]) && v.has(l[2]) }
