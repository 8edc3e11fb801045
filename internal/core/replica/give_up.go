package replica

// The other two disks may be lost after this replica has installed a snapshot, and before it has copied the texts and
// the dedup records behind that. The shard would wait for those for ever, so an override gives them up too.

func (r *Replica) mayGiveUpTexts() bool { return r.view.OverridesTheUnheard() && r.waitsForLostTexts() }

// waitsForLostTexts reports whether this disk lacks a text, and so sends no snapshot, while every site that is heard needs one from here.
func (r *Replica) waitsForLostTexts() bool {
	if r.state.Docs.HasAllTexts() {
		return false
	}
	own := r.view.Current().Ballot
	for site := range r.health.Heard().All() {
		p := r.peers.Of(site)
		has := p.Committed
		if p.View == own {
			has = p.Held
		}
		if own.Less(p.View) || has.Includes(r.logs.Trimmed()) {
			return false
		}
	}
	return true
}

// giveUpRecords acts once every site that an override has left works in this view. Each first adds its spares to what the others can copy.
func (r *Replica) giveUpRecords() {
	v := r.view.Current()
	if !r.writable() || !r.view.HasAllThatAnOverrideLeft() {
		return
	}
	allLack := true
	for site := range (v.Members & r.others()).All() {
		p := r.peers.Of(site)
		if !r.health.Heard().Has(site) || !p.Active || p.View != v.Ballot {
			return
		}
		allLack = allLack && p.LacksIDs
	}
	r.state.Archive.UseSpares(v.OverrideStart)
	if allLack {
		r.state.Archive.GiveUp(v.OverrideStart, uint32(v.Timeline))
	}
}
