package replica

// StandAside is for a replica whose disk is slow, while the other two sites can do without it. It still follows and votes.
// It has another site decide suggestions, and says that it is Saving, so that the others grade it Slow and give it no work.
// With turnAway it also ends the waits of the edits that are under way. Call it again and again, until StepIn.
func (r *Replica) StandAside(turnAway bool) {
	r.inputs = append(r.inputs, func() {
		r.standsAside = true
		if r.service.Resign(); turnAway {
			r.service.TurnAway()
		}
	})
}

// StepIn ends StandAside.
func (r *Replica) StepIn() { r.inputs = append(r.inputs, func() { r.standsAside = false }) }
