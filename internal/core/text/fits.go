package text

import "unicode/utf8"

// Fits reports whether Apply would merge an edit now, rather than reject it.
//
// An edit fits if the document has applied its Base and Seen, its Base includes the watermark, and its
// patches are sorted, do not overlap, hold valid UTF-8 and lie within the text at Base. Its unpins must lie
// within that text too, and its pins within the patched text, with kinds that are in AllPinKinds. Its Values must Fit.
// A Proposal must likewise lie within the text at its own Base.
//
// The verdict on the patches depends only on the edit and the text at its base, so it is the same at
// every site. The verdict on the versions depends on what this site has applied and purged. The caller
// must deliver edits in causal order, and must not raise the watermark past a base that may still arrive.
func (d *Doc) Fits(e *Edit) bool {
	if !d.hasVersionsOf(e) || e.Proposal != nil && !d.proposalFits(e) {
		return false
	}
	length := d.measureLen(e.Base)
	return patchesFit(e.Patches, length) && pinsFit(e, length) && e.Values.Fit(e.Patches, length)
}

func (d *Doc) hasVersionsOf(e *Edit) bool {
	seen := e.Seen
	seen[e.Site] = 0 // A site's own earlier edits are implied.
	return d.version.Includes(seen) && d.isUsable(e.Base)
}

func patchesFit(patches []Patch, length int) bool {
	end := 0
	for _, p := range patches {
		inRange := end <= p.At && p.At <= length && 0 <= p.Delete && p.Delete <= length-p.At
		if !inRange || !utf8.ValidString(p.Insert) {
			return false
		}
		end = p.At + p.Delete
	}
	return true
}
