package policy

import "slices"

// keptSteps is some seconds of the fastest stream of shares, and days of an ordinary one.
const keptSteps = 4096

// growth is the latest steps by which a list has changed. While records keep coming, any two lists differ in most
// buckets, by those that are on their way. Without this, every comparison would then send most of the list.
type growth []step

type step struct {
	added []record
	after Stamp
}

func (g *growth) note(after Stamp, added []record) {
	if len(added) > maxNews && slices.ContainsFunc(added, func(r record) bool { return r.setting != nil }) {
		*g, added = nil, nil // A page of settings is too much to keep.
	}
	*g = append((*g)[max(0, len(*g)+1-keptSteps):], step{added, after})
}

// since returns what has been added since the list had a stamp, if that is remembered.
func (g growth) since(stamp Stamp) (added []record, known bool) {
	for i, s := range slices.Backward(g) {
		if s.after == stamp {
			for _, later := range g[i+1:] {
				added = append(added, later.added...)
			}
			return added, true
		}
	}
	return nil, false
}
