package sim

func one(name, file, from, to string) mutant {
	return mutant{name: name, changes: []change{{file, from, to}}}
}

func all(name string, changes ...change) mutant { return mutant{name: name, changes: changes} }

func (m mutant) because(redundant string) mutant {
	m.redundant = redundant
	return m
}

var (
	neverStop    = change{"replica/peers.go", "if r.card.Unseated(r.config.Site, &status.Card) {", "if false {"}
	meetUnseated = change{"roster/meeting.go", "!card.Met.IsZero() && m.Seats[s].Process != card.Process {", "card == nil {"}
	anySeatAge   = change{"roster/meeting.go", "!card.Met.Less(m.Seats[site].Since) && ", ""}
	anyStamp     = change{"roster/card.go", "seen == c.Stamp() &&", "seen.Process == c.Process &&"}
)

// mutants begin with the weakenings of the protocol's model, under its names (journal/simulator.md).
var mutants = []mutant{
	one("nowitness", "core/shardlog/votes.go", "byTwo.Join(v.reported)", "byTwo.Join(v.own).Join(v.reported)"),
	one("nopromise", "replica/commit.go", "case r.card.Live():\n\t\treturn mesh.Everyone", "case true:\n\t\treturn mesh.Everyone"),
	one("notail", "replica/meeting.go", "	promises := &roster.Promises{Meeting: m}\n",
		"	own.Held[r.config.Site] = max(r.logs.Committed()[r.config.Site], r.epoch.Start[r.config.Site])\n	promises := &roster.Promises{Meeting: m}\n"),
	one("alltails", "roster/epoch.go", "base, start = promise.Epoch, promise.Held\n		case base == promise.Epoch:",
		"base, start = promise.Epoch, start.Join(promise.Held)\n		default:").
		because("promises carry vectors, and entries come only from the highest epoch: a longer start just cannot be installed (see keeptail)"),
	all("twodisks",
		change{"core/shardlog/votes.go", "\tif report.View != v.view {", "\tif v.others[site] = v.others[site].Join(report.Held); report.View != v.view {"},
		change{"core/shardlog/votes.go", "\tOpen      bool\n", "\tOpen bool\nHeld mesh.Vector\n"},
		change{"core/peers/peers.go", "Report{View:", "Report{Held: p.Held, View:"}),
	one("oldvotes", "core/shardlog/votes.go", "report.View != v.view", "false"),
	one("keeptail", "replica/follow.go", "\tkeep := r.keptIn(&next)\n", "\tkeep := r.logs.Held()\n"),
	one("trustdisk", "replica/replica.go", "	r.syncedCard = r.card\n", "	if !r.epoch.Ballot.IsZero() && !config.Learner {\n"+
		"r.card.Met, r.card.Process = r.card.Epoch, r.card.Seats[config.Site].Process\n}\n	r.syncedCard = r.card\n"),
	one("anypair", "roster/meeting.go", "!card.Met.IsZero() && !card.Met.Less(m.Seats[site].Since) && ", ""),
	all("noseats", neverStop, meetUnseated, anySeatAge),
	all("nofence", neverStop, meetUnseated),
	all("noseatage", anySeatAge),
	all("nocas", anyStamp),
	one("cachedcards", "replica/calling.go", "!r.cardChangedAt.IsZero() && p.cardAsked.Instant() <= r.cardChangedAt.Instant()", "p.cardAsked.IsZero()"),
	one("anyprocess", "roster/card.go", "Stamp{c.Process, ", "Stamp{0, "),
	one("nopledge", "roster/meeting.go", " && (card.Pledge == 0 || card.Pledge == m.Roster)", ""),
	one("learner-forgets-retirement", "replica/peers.go", "	r.learnRetirement(status)\n", ""),
	one("pledge-without-partner", "replica/retire.go", "gone && r.health.Prompt()&pair != 0", "gone"),
	one("onestepretire", "replica/retire.go", "r.card.Voters.Sites != pair && together && partner.Pledged", "r.card.Voters.Sites != pair"),
	all("lateunretire",
		change{"roster/card.go", "	c.Promised, c.Seats, c.Voters = m.Ballot, m.Seats, m.Voters\n",
			"	if c.Promised, c.Seats = m.Ballot, m.Seats; m.Roster != mesh.Everyone {\nc.Voters = m.Voters\n}\n"},
		change{"roster/card.go", "		c.Pledge = 0\n", "		c.Pledge, c.Voters = 0, m.Voters\n"}),
	one("nostamp", "roster/meeting.go", "if m.Voters.Since.Less(card.Voters.Since) {",
		"if card.Voters.Sites == m.Roster || m.Voters.Sites != m.Roster && m.Voters.Since.Less(card.Voters.Since) {"),
	one("noinherit", "roster/card.go", "} else if m.Voters.Sites == m.Roster {", "} else if false {"),
	one("probeanyone", "replica/fresh.go", "if !roster.MayPair(r.config.Site, site, &r.card, &status.Card) {", "if false {"),
	one("probenoowntail", "core/freshness/freshness.go", "own.voted.Join(peer.voted)", "own.committed.Join(peer.voted)"),
	one("probenopeertail", "core/freshness/freshness.go", "own.voted.Join(peer.voted)", "own.voted.Join(peer.committed)"),
	one("todayonly", "pool/calendar.go", "sum(r.quota), 0", "sum(c.runs[len(c.runs)-1].quota), 0"),
	one("oldtransfer", "pool/book.go", "	b.calendar.split(roster)\n", "	b.calendar.split(roster)\n	clear(b.moved[today].taken[:])\n	clear(b.moved[later].taken[:])\n"),
	one("bothrefund", "replica/receipt.go", "		r.state.account.Refund(loser.dot.Site, loser.op)\n",
		"		r.state.account.Refund(loser.dot.Site, loser.op)\n		r.state.account.Refund(payer.dot.Site, payer.op)\n"),

	// Disks.
	one("witness-before-sync", "core/shardlog/votes.go", "max(l.votes.own[s], l.disk.durable[s])", "max(l.votes.own[s], l.Held()[s])"),
	one("acknowledge-before-own-sync", "replica/apply.go", " || site == r.config.Site && seq > r.logs.Durable()[site]", ""),
	one("promise-before-sync", "replica/meeting.go", "r.saveCard(func() {\n\t\tpromises.Add(r.config.Site, own)", "promises.Add(r.config.Site, own)\nr.saveCard(func() {"),
	one("install-before-sync", "replica/commit.go", "r.syncedCard.Met == r.epoch.Ballot", "r.card.Met == r.epoch.Ballot"),
	one("pledge-before-sync", "replica/status.go", "r.pledged == r.epoch.Ballot", "r.pledging == r.epoch.Ballot"),
	one("checkpoint-before-sync", "replica/checkpoint.go", "	r.onceSynced(func() { r.out.Jobs = append(r.out.Jobs, job) })", "	r.out.Jobs = append(r.out.Jobs, job)"),
	one("seats-name-the-disks", "roster/meeting.go", " && !passedOver", " && (passedOver || true)"),
	one("any-seat-came-to-nothing", "roster/meeting.go", "seat.Since.Less(newest.Epoch) && ", ""),
	one("two-lost-disks-meet", "roster/meeting.go", "lost >= 2", "lost >= 4"),
	one("found-twice", "roster/meeting.go", "m.Founding && !mayFound", "m.Founding && !mayFound && false"),
	one("strangers-meet", "core/peers/peers.go", "id != 0 && t.clusterID != 0 && id != t.clusterID", "false"),
	one("abandoned-disk-joins", "replica/follow.go", "if overridden || !next.Start.Includes(r.logs.Committed()) {", "if overridden && false {"),

	// Working through a meeting.
	one("carry-on-all-logs", "replica/commit.go", "	return r.carryOn\n", "	if r.carryOn != 0 {\nreturn mesh.Everyone\n}\nreturn 0\n"),
	one("carry-on-after-two-promises", "replica/meeting.go", "!working || r.carryOn.Len() != 2", "r.carryOn.Len() != 2"),
	one("carry-on-votes-unreported", "replica/meeting.go", "own.Votes.CarriesOn = r.carryOn", ""),
	one("draft-whole-quota", "pool/account.go", "today, day) / mesh.Sites", "today, day)"),
	one("draft-on-any-base", "replica/draft.go", " && m.base == r.epoch.Base", ""),
	one("draft-lands-on-any-base", "replica/draft.go", "if d.base != r.epoch.Base {", "if false {"),
	one("draft-is-stable-at-once", "replica/state.go", "(e.roster &^ s.roster).All()", "e.roster.All()"),

	// Staying fresh while entries are stuck.
	one("second-unwitnessed", "core/shardlog/votes.go", "min(l.disk.durable[s], v.others[voter][s])", "l.disk.durable[s]"),
	one("second-without-its-witness", "replica/commit.go", " & r.promises.Meeting.Members(r.epoch.Ballot)", ""),
	one("acknowledge-unvouched", "replica/admit.go", " && r.vouchedFor(held.dot)", ""),
	one("any-seat-vouches", "replica/peers.go", "if progress.Installed {", "if progress.Incarnation == r.card.Seats[site].Process {"),
	one("zombie-acknowledges", "replica/fresh.go", "r.installed() && r.fresh", "r.fresh"),
	one("fresh-without-third-tail", "core/freshness/freshness.go", "max(acknowledged[third], voted[third])", "acknowledged[third]"),
	one("fresh-by-a-restarted-peer", "replica/fresh.go", "Recovering: !status.Sound", "Recovering: false"),
	one("probe-an-unseated-peer", "roster/meeting.go", "m.Seats[a].Process == ofA.Process && m.Seats[b].Process == ofB.Process && ", ""),

	// Handing a shard over.
	one("no-heir", "replica/handover.go", "r.out.Err == nil && !r.card.Met.IsZero()", "false"),
	one("two-heirs", "replica/handover.go", "*e = Estate{will: will{votes: w.votes}}", ""),
	all("heir-without-tail", change{"replica/handover.go", "return r.logs.Held().Includes(w.held)", "return true"},
		change{"replica/handover.go", "r.logs.Receive(w.epoch.Ballot, run)", "_ = run"}),
	one("heir-over-a-gap", "replica/handover.go", "return r.logs.Held().Includes(w.held)", "return true"),
	one("heir-of-a-later-epoch", "replica/handover.go", "w.epoch.Ballot.Less(r.epoch.Ballot) && ", ""),
	one("heir-across-an-override", "replica/handover.go", " && !w.epoch.Ballot.Less(r.epoch.Forced)", ""),
	one("heir-forgets-votes", "replica/handover.go", "ResetVote(w.votes.Witnessed)", "ResetVote(mesh.Vector{})"),
	one("heir-forgets-commits", "replica/handover.go", "r.logs.Learn(w.committed)", ""),
	one("heir-forgets-sent", "replica/handover.go", "r.sender.InheritSent(w.sent)", ""),
	one("heir-forgets-promise", "roster/card.go", "c.Disk, c.Heir = disk, true", "c.Disk, c.Heir, c.Promised = disk, true, old.Met"),
	one("heir-forgets-pledge", "roster/card.go", "c.Disk, c.Heir = disk, true", "c.Disk, c.Heir, c.Pledge = disk, true, 0"),
	one("heir-uses-old-cards", "replica/handover.go", "r.out.Probe = true", "r.out.Probe, r.cardChangedAt = true, mesh.Moment{}"),
	one("heir-witnesses", "replica/commit.go", " || r.card.Heir", ""),
	one("heir-needs-no-arbiter", "replica/health.go", " && !r.card.Heir", ""),
	one("heir-writes", "replica/write.go", " && !r.card.Heir", ""),
	one("learner-is-seated", "replica/status.go", "card.Disk = 0", "_ = card"),
	one("seat-forgets-the-move", "roster/meeting.go", "m.Seats[s].Disk = card.Disk", ""),
	one("older-seat-names-the-disk", "roster/meeting.go", "since == seat.Since && latest", "latest && false"),

	// The horizon, and what may be forgotten.
	one("horizon-on-one-promise", "replica/horizon.go", "horizon = horizon.Meet(d.promised[s])", "horizon = horizon.Join(d.promised[s])"),
	one("promise-binds-once-applied", "replica/horizon.go", "base.Includes(w.logged.Join(w.promised[0])", "base.Includes(w.promised[0]"),
	one("joiner-ignores-horizon", "replica/admit.go", "case !d.admits(base):", "case !base.Includes(d.logged.Join(d.promised[r.config.Site])):"),
	one("window-ignores-time", "replica/horizon.go", "if age < tuning.WindowTime || ", "if "),
	one("trim-applied", "replica/state.go", "		stable = stable.Meet(seen)\n", ""),
	one("snapshot-drops-own-tail", "replica/install.go", "m.epoch.Ballot == r.epoch.Ballot && held > longest.End()", "false"),
	all("snapshot-goes-back", change{"replica/install.go", " && m.applied.Includes(r.state.applied)", ""},
		change{"replica/snapshot.go", " || !r.state.applied.Includes(m.applied)", ""}),

	// IDs, order and versions.
	one("witness-a-clash", "replica/follow.go", "r.clash = true", "r.clash = false"),
	one("only-the-clash-seen-here", "replica/health.go", " && (r.promises == nil || !r.promises.Clash(r.epoch.Ballot))", ""),
	one("void-nothing", "replica/clash.go", "if loses {", "if loses && false {"),
	one("void-what-may-be-shown", "roster/epoch.go", "if !p.remembers(other) || dot.Seq <= p.Of[other].Sent[site][dot.Site] {", "if !p.remembers(other) {"),
	one("no-bequest", "replica/handover.go", "votes = r.bequeathed", ""),
	one("bequest-of-any-epoch", "roster/epoch.go", "votes.Met == base || slices.Contains(votes.Skipped, base) {", "!votes.Met.IsZero() {"),
	one("ids-without-backfill", "replica/admit.go", "if !r.backfilled() {", "if false {"),
	one("ledger-without-backfill", "replica/ledger.go", "if !r.backfilled() {", "if false {"),
	one("no-refund", "replica/receipt.go", "loser.pays = false; loser.op.IsCharge()", "loser.pays = false; false"),
	one("ignore-seen", "replica/apply.go", "if !r.state.applied.Includes(e.seen) {", "if false {"),
	one("debit-once-applied", "replica/write.go", "	r.state.account.Logged(e.op)\n	r.unseen = 0", "	r.unseen = 0"),
	one("no-branch-at-override", "roster/epoch.go", "m.Forced || m.Members", "m.Members"),
	one("no-branch-at-restart", "roster/epoch.go", " || m.Members(Ballot{}).Len() >= 2", ""),
	one("any-branch", "replica/branch.go", "return v != d.forks.versionOf(v.Vector)", "return false"),
	one("missed-branch-is-final", "replica/read.go", "r.refuseOnceFresh(c, errGivenUp)", "r.refuse(c, errGivenUp)"),
	one("unsigned-versions", "replica/seal.go", " && signature == s.sign(doc, v)", ""),
	one("404-while-stale", "replica/read.go", "r.refuseOnceFresh(c, errNoDocument)", "r.refuse(c, errNoDocument)"),
	one("one-clock-opens-a-day", "pool/gate.go", "dates[mesh.Sites-2]", "dates[mesh.Sites-1]"),
	one("one-clock-rewinds-a-day", "pool/gate.go", "return sites >= 2 &&", "return sites >= 1 &&"),
	one("no-rewind", "pool/gate.go", "return sites >= 2 &&", "return sites > 3 &&"),
	one("rewind-refills", "pool/book.go", "		b.day = day\n", "		b.day = day\n		b.calendar.runs[b.calendar.find(day.Date())].quota = b.calendar.runs[len(b.calendar.runs)-1].quota\n"),
	one("ledger-of-one-opening", "replica/archive.go", "uint64(c.op.Day.Date())", "uint64(c.op.Day)"),
	one("early-payload-drop", "replica/payload.go", "p.record != 0 && p.record <= n", "p.record != 0"),
	one("expire-recorded-payload", "replica/payload.go", "p.stored && p.record == 0", "p.stored"),
	one("skip-missing-payload", "replica/stub.go", "return entries[:i:i]", "return slices.Concat(entries[:i], entries[i+1:])"),

	// Holds.
	one("429-while-stale", "replica/tokens.go", "r.refuseOnceFresh(c, errEmpty)", "r.refuse(c, errEmpty)"),
	one("raise-without-notice", "pool/notice.go", "n.given && now.Sub(n.since) >= noticeTime", "true"),
	one("notice-unheeded", "pool/notice.go", " && !v.Board.look(day).raising", ""),
	one("429-without-news", "replica/tokens.go", "r.hasRecentNews() && ", ""),
	one("429-for-held-tokens", "pool/notice.go", "t.Limit-t.Spent ", "t.Limit-t.Spent-t.Held "),
	one("outranked-while-the-hold-is-passed", "pool/admit.go", "case p.elsewhere:", "case p.elsewhere && !a.outranked(v, day):"),
	one("429-for-a-slow-pass", "replica/tokens.go", "return errNotPassed", "return errNoHeadroom"),
	one("hold-made-by-a-late-clock", "pool/admit.go", "v.WallLag + req.TTL", "req.TTL"),
	one("first-copy-of-a-hold-counts", "pool/holds.go", "last == nil || c.expires > last.expires", "last == nil"),
	one("expiry-closes-every-copy", "pool/holds.go", "Op{kind: opDiscard, Day", "Op{kind: map[bool]opKind{false: opDiscard, true: opRelease}[c.expires <= t.Wall.UnixMilli()], at: t.Wall.UnixMilli(), Day"),

	// The bugs that the simulator found, put back.
	one("bug-seen-not-committed", "replica/apply.go", "if r.logs.Learn(e.seen) {", "if false {"),
	one("bug-unsound-donor", "replica/backfill.go", "donors = donors.Without(s)", "_ = s"),
	all("bug-unsynced-disk-id", change{"replica/replica.go", "		r.saveCard(nil)\n", "		r.syncedCard = r.card\n"}),
	one("bug-hole-in-log", "core/shardlog/disk.go", "\tfor i := range d.unsynced {", "\tfor i := range d.records {\nd.records[i].held = d.records[i].held.Meet(keep)\n}\n\tfor i := range d.unsynced {"),
	one("bug-highest-epoch", "replica/replicate.go", "if u.View != nil && r.epoch.Ballot.Less(u.View.Ballot) {",
		"if u.View != nil && r.epoch.Ballot.Less(u.View.Ballot) && (r.ahead == nil || r.ahead.Ballot.Less(u.View.Ballot)) {"),
	one("bug-early-mark", "replica/horizon.go", " && r.state.stable().Includes(d.marked)", ""),
	one("bug-sent-after-promise", "replica/clash.go", "if p.Active || !mayWitness {", "if true || !mayWitness {"),
	one("bug-early-409", "replica/admit.go", "applied && why == nil && (!r.logs.Open() || r.epoch.Ballot.Less(r.card.Promised)):", "false:"),
	one("bug-voided-settlement", "replica/entry.go", ", op: e.op.Voided()", ""),
	one("bug-stale-409", "replica/admit.go", "r.refuseOnceFresh(c, errReused)", "r.refuse(c, errReused)"),
	one("bug-forgotten-votes", "core/shardlog/votes.go", "own: old.own, ", ""),
	one("bug-ack-without-receipt", "replica/admit.go", "same && c.recalled && ", "false && "),
	one("bug-reseated-witness", "roster/epoch.go", "Met.Less(p.Meeting.Seats[site].Since)", "Met.IsZero()"),
	one("bug-one-archive", "replica/archive.go", "mirrored.Meet(r.archived)", "r.archived"),
	one("bug-low-override", "roster/meeting.go", "round += era - round%era", "round += 0"),
}
