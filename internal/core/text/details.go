package text

import "slices"

// The details of a settled conflict are its rivals' excerpts and its scene. They can be most of a text's weight, and last until somebody
// settles the conflict. Yet only a listing and a settlement read them: merging, and marking passages, need just the brackets' places.
//
// A cold history reproduces them with all else. So a document that has one may do without them: its sweeps then treat every conflict as crowded,
// and keep nothing of its rivals. Whoever needs them gets them back as an old version is got back (cold.go).

// ShelveDetails says that the details of conflicts are unlikely to be used. Tidy lets them go from memory once an image has them: see AwaitsImage.
// Images then have formatWithoutDetails.
func (d *Doc) ShelveDetails() {
	if d.staysWhole = false; d.coldHistory == nil {
		d.startColdHistory(d.watermark)
	}
	if d.coldHistory != nil {
		d.coldHistory.shelvesDetails = true
	}
}

// UseDetails ends ShelveDetails. If they have gone, it decodes the document's history: see IsCold.
func (d *Doc) UseDetails() {
	if d.coldHistory != nil {
		d.coldHistory.shelvesDetails = false
	}
	if d.lacksDetails {
		d.restoreAll()
	}
}

// LacksDetails reports whether a settlement, or a reader of conflicts, would first decode the document's history.
func (d *Doc) LacksDetails() bool { return d.lacksDetails }

// DetailWeight is the part of Weight that ShelveDetails would free, as of the last sweep.
func (d *Doc) DetailWeight() int { return d.weight.details }

// withDetails returns f, or the same document with all that its cold history has.
func (f *Frozen) withDetails() *Frozen {
	if f.lacksDetails {
		return f.restored()
	}
	return f
}

// dropDetails must not be called between two steps of a sweep, which may have some in hand.
func (d *Doc) dropDetails() {
	d.lacksDetails = true
	hasDetails := func(b bracket) bool { return b.span != 0 || b.rivals != "" }
	for a := (address{}); a.block < len(d.blocks); a = d.following(a) {
		if l := d.leafAt(a); l.scene == nil && !slices.ContainsFunc(l.brackets, hasDetails) {
			continue
		}
		own := d.ownAnchors(a)
		for i, b := range own.brackets {
			own.brackets[i] = bracket{slot: b.slot, depth: b.depth, when: b.when}
		}
		own.scene = nil
		own.recount()
	}
	d.weigh()
}
