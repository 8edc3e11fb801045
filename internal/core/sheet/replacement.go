package sheet

// A replacement is what own edits wrote in one place, with all that they later wrote over it, in it or at its edge.
// Others' edits can cut it into many stretches. The words that it replaced come back unless somebody else deletes the last of it.
type replacement struct {
	length    int          // of what is left
	overruled bool         // somebody else deleted the last of it
	hasOld    bool         // it still has all the words that it replaced, written anew
	joinedTo  *replacement // which then holds the other fields for both
}

// replacementsOf gives the one that each of an edit's changes is part of, or nil for a plain deletion.
func replacementsOf(changes []Change) []*replacement {
	made := make([]*replacement, len(changes))
	for i, c := range changes {
		switch {
		case c.Continues:
			made[i] = made[i-1]
			made[i].length, made[i].hasOld = made[i].length+c.Inserted, false
		case c.Inserted > 0:
			made[i] = &replacement{length: c.Inserted, hasOld: c.Deleted == 0 || c.HasOld}
		}
	}
	return made
}

func (r *replacement) whole() *replacement {
	for r.joinedTo != nil {
		if next := r.joinedTo.joinedTo; next != nil {
			r.joinedTo = next
		}
		r = r.joinedTo
	}
	return r
}

// takeIn makes a stretch part of the replacement, with any other that it is part of.
func (r *replacement) takeIn(s *stretch) {
	if r == nil || s.kind == foreign || s.kind == buried || s.isOverruled() {
		return
	}
	r.hasOld = r.hasOld && s.isWrittenAnew()
	if s.isReplaced() && s.partOf.whole() != r {
		other := s.partOf.whole()
		r.length, other.joinedTo = r.length+other.length, r
	}
	s.partOf = r
}

// lose counts an own stretch as deleted.
func (s *stretch) lose(byOthers bool) {
	if s.kind == own {
		r := s.partOf.whole()
		r.length, r.hasOld = r.length-s.length, false
		r.overruled = r.length == 0 && byOthers
	}
}

// isReplaced reports whether a stretch is part of a replacement of which anything is left.
func (s *stretch) isReplaced() bool { return s.partOf != nil && s.partOf.whole().length > 0 }

// isWrittenAnew is true of gone words that a reader has never missed. Whoever types the same beside them is not putting them back.
func (s *stretch) isWrittenAnew() bool { return s.partOf != nil && s.partOf.whole().hasOld }

// isOverruled is true of gone words that are not to come back.
func (s *stretch) isOverruled() bool { return s.partOf != nil && s.partOf.whole().overruled }
