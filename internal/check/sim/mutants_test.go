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
	neverStop          = change{"core/view/machine.go", "if m.state.replaced(m.config.Site, state) {", "if false {"}
	joinUnregistered   = change{"core/view/proposal.go", "!state.Installed.IsZero() && p.Registrations[s].Incarnation != state.Incarnation {", "state == nil {"}
	anyRegistrationAge = change{"core/view/proposal.go", " && !state.Installed.Less(p.Registrations[site].Since)", ""}
	anyFingerprint     = change{"core/view/state.go", "seen == s.fingerprint() &&", "seen.Incarnation == s.Incarnation &&"}
)

// mutants begin with the weakenings of the protocol's model (journal/simulator.md).
var mutants = []mutant{
	one("novote", "core/shardlog/votes.go", "byTwo.Join(v.reported)", "byTwo.Join(v.own).Join(v.reported)"),
	one("nopromise", "core/view/rights.go", "case m.state.active():\n\t\treturn mesh.Everyone", "case true:\n\t\treturn mesh.Everyone"),
	one("notail", "core/view/change.go", "\town.Votes.Continues = continues\n", "\town.Votes.Continues = continues\n\town.Held[site] = max(m.config.Logs.Committed()[site], m.current.Start[site])\n"),
	one("alltails", "core/view/promises.go", "base, start = promise.View, promise.Held\n\t\tcase base == promise.View:", "base, start = promise.View, start.Join(promise.Held)\n\t\tdefault:").
		because("promises carry vectors, and entries come only from the highest view: a longer start just cannot be installed (see keeptail)"),
	all("twodisks",
		change{"core/shardlog/votes.go", "\tif report.View != v.view {", "\tif v.others[site] = v.others[site].Join(report.Held); report.View != v.view {"},
		change{"core/shardlog/votes.go", "\tOpen      bool\n", "\tOpen bool\nHeld mesh.Vector\n"},
		change{"core/peers/peers.go", "Report{View:", "Report{Held: p.Held, View:"}),
	one("oldvotes", "core/shardlog/votes.go", "report.View != v.view", "false"),
	one("keeptail", "core/replica/follow.go", "\tkeep := r.view.KeptIn(&next)\n", "\tkeep := r.logs.Held()\n"),
	all("trustdisk",
		change{"core/replica/replica.go", "\treturn r, nil\n", "\tr.view.TrustDisk()\n\treturn r, nil\n"},
		change{"core/view/machine.go", "// Start is called once", "func (m *Machine) TrustDisk() {\nif !m.current.Ballot.IsZero() && !m.learner {\nm.state.Installed, m.state.Incarnation = m.state.View, m.state.Registrations[m.config.Site].Incarnation\nm.synced = m.state\n}\n}\n\n// Start is called once"}),
	one("anypair", "core/view/proposal.go", "return recovered && free", "return (recovered || true) && free"),
	all("noregistrations", neverStop, joinUnregistered, anyRegistrationAge),
	all("nofence", neverStop, joinUnregistered),
	all("noregistrationage", anyRegistrationAge),
	all("nocas", anyFingerprint),
	one("cachedstates", "core/view/propose.go", "!m.changedAt.IsZero() && other.askedAt.Instant() <= m.changedAt.Instant()", "other.askedAt.IsZero()"),
	one("anyprocess", "core/view/state.go", "Fingerprint{s.Incarnation, ", "Fingerprint{0, "),
	one("nopledge", "core/view/proposal.go", "state.Pledge == 0 || state.Pledge == p.Members", "true"),
	one("learner-forgets-retirement", "core/view/machine.go", "\tm.learnRetirement(progress, state)\n", ""),
	one("voters-wait-for-a-blank-third", "core/view/propose.go", "errors.Is(err, ErrLostDisks)", "errors.Is(err, ErrFounded)"),
	one("pledge-without-partner", "core/view/retire.go", "gone && health.Up()&pair != 0", "gone"),
	one("onestepretire", "core/view/retire.go", "m.state.Voters.Sites != pair && partnerPledged", "m.state.Voters.Sites != pair"),
	all("lateunretire",
		change{"core/view/state.go", "\ts.Promised, s.Registrations, s.Voters = p.Ballot, p.Registrations, p.Voters\n", "\tif s.Promised, s.Registrations = p.Ballot, p.Registrations; p.Members != mesh.Everyone {\ns.Voters = p.Voters\n}\n"},
		change{"core/view/state.go", "\t\ts.Pledge = 0\n", "\t\ts.Pledge, s.Voters = 0, p.Voters\n"}),
	one("novotersballot", "core/view/proposal.go", "if p.Voters.Since.Less(state.Voters.Since) {", "if state.Voters.Sites == p.Members || p.Voters.Sites != p.Members && p.Voters.Since.Less(state.Voters.Since) {"),
	one("noinherit", "core/view/state.go", "} else if p.Voters.Sites == p.Members {", "} else if false {"),
	one("probeanyone", "core/replica/fresh.go", "if !r.view.IsQuorumWith(site, &status.State) {", "if false {"),
	one("sleeps-through-news", "core/replica/sleep.go", "status == last.status || *status == *last.status", "true"),
	one("probenoowntail", "core/freshness/freshness.go", "own.voted.Join(peer.voted)", "own.committed.Join(peer.voted)"),
	one("probenopeertail", "core/freshness/freshness.go", "own.voted.Join(peer.voted)", "own.voted.Join(peer.committed)"),
	one("todayonly", "core/pool/calendar.go", "sum(r.quota), 0", "sum(c.runs[len(c.runs)-1].quota), 0"),
	one("oldtransfer", "core/pool/book.go", "	b.calendar.split(members)\n", "	b.calendar.split(members)\n	clear(b.moved[today].taken[:])\n	clear(b.moved[later].taken[:])\n"),
	one("bothrefund", "core/state/state.go", "\t\tm.Account.Refund(loser.Site, loser.Op)\n", "\t\tm.Account.Refund(loser.Site, loser.Op)\n\t\tm.Account.Refund(payer.Site, payer.Op)\n"),

	// Disks.
	one("vote-before-sync", "core/shardlog/votes.go", "max(l.votes.own[s], l.disk.durable[s])", "max(l.votes.own[s], l.Held()[s])"),
	one("acknowledge-before-own-sync", "core/replica/apply.go", " || site == r.config.Site && seq > r.logs.Durable()[site]", ""),
	one("promise-before-sync", "core/view/change.go", "m.save(func() {\n\t\tpromises.add(site, own)", "promises.add(site, own)\nm.save(func() {"),
	one("install-before-sync", "core/view/rights.go", "m.synced.Installed == m.current.Ballot", "m.state.Installed == m.current.Ballot"),
	one("pledge-before-sync", "core/view/machine.go", "m.retirement.pledgeSynced ==", "m.retirement.pledged =="),
	one("checkpoint-before-sync", "core/replica/checkpoint.go", "r.onceSynced(func() { r.startJob(job.Disk, write) })", "r.startJob(job.Disk, write)"),
	one("registrations-name-the-disks", "core/view/proposal.go", " && !passedOver", " && (passedOver || true)"),
	one("any-registration-came-to-nothing", "core/view/proposal.go", "registration.Since.Less(newest.View) && ", ""),
	one("two-lost-disks-form-a-view", "core/view/proposal.go", "lost >= 2", "lost >= 4"),
	one("found-twice", "core/view/proposal.go", "p.Founding && !mayFound", "p.Founding && !mayFound && false"),
	one("strangers-form-a-view", "core/peers/peers.go", "id != 0 && t.clusterID != 0 && id != t.clusterID", "false"),
	one("abandoned-disk-joins", "core/view/machine.go", "return overridden || !next.Start.Includes(committed)", "return overridden && false"),

	// Working through a view change.
	one("vote-after-promise-on-all-logs", "core/view/rights.go", "\treturn m.change.continues\n", "\tif m.change.continues != 0 {\nreturn mesh.Everyone\n}\nreturn 0\n"),
	one("vote-after-two-promises", "core/view/change.go", "working && pair.Len() == 2", "pair.Len() == 2"),
	one("votes-after-promise-unreported", "core/view/change.go", "own.Votes.Continues = continues", ""),
	one("speculation-whole-quota", "core/pool/account.go", "today, day) / mesh.Sites", "today, day)"),
	one("speculation-on-any-base", "core/replica/speculation.go", " && m.base == current.Base", ""),
	one("speculation-adopted-on-any-base", "core/replica/speculation.go", "if s.base != r.view.Current().Base {", "if false {"),
	one("speculation-is-stable-at-once", "core/state/state.go", "(e.Members &^ m.members).All()", "e.Members.All()"),

	// Staying fresh while entries are stuck.
	one("late-vote-repeats-nothing", "core/shardlog/votes.go", "min(l.disk.durable[s], v.others[voter][s])", "l.disk.durable[s]"),
	one("late-vote-without-the-first", "core/view/rights.go", " & m.change.promises.Proposal.comingFrom(m.current.Ballot)", ""),
	one("acknowledge-unvouched", "core/service/admit.go", " && log.MayAcknowledge(held.Site, held.Seq)", ""),
	all("any-registration-vouches",
		change{"core/replica/peers.go", "if progress.Installed {", "if progress.Incarnation == r.view.Registered(site) {"},
		change{"core/view/rights.go", "// Learner reports", "func (m *Machine) Registered(s mesh.Site) uint64 { return m.state.Registrations[s].Incarnation }\n\n// Learner reports"}),
	one("zombie-acknowledges", "core/replica/request.go", "l.r.view.Installed() && l.r.fresh", "l.r.fresh"),
	one("fresh-without-third-tail", "core/freshness/freshness.go", "max(acknowledged[third], voted[third])", "acknowledged[third]"),
	one("fresh-by-a-restarted-peer", "core/replica/fresh.go", "Recovering: !status.Sound", "Recovering: false"),
	one("probe-an-unregistered-peer", "core/view/proposal.go", "return registered && ", "return (registered || true) && "),

	// Handing a shard off.
	one("no-successor", "core/view/handoff.go", "failed || m.state.Installed.IsZero()", "true"),
	one("two-successors", "core/replica/handoff.go", "*p = Predecessor{handoff: view.Handoff{Votes: h.Votes}}", ""),
	all("successor-without-tail",
		change{"core/view/handoff.go", "return m.config.Logs.Held().Includes(h.Held)", "return true"},
		change{"core/replica/handoff.go", "r.receive(h.View.Ballot, run)", "_ = run"}),
	one("successor-over-a-gap", "core/view/handoff.go", "return m.config.Logs.Held().Includes(h.Held)", "return true"),
	one("successor-of-a-later-view", "core/view/handoff.go", "h.View.Ballot.Less(m.current.Ballot) && ", ""),
	one("successor-across-an-override", "core/view/handoff.go", " && !h.View.Ballot.Less(m.current.Override)", ""),
	one("successor-forgets-votes", "core/replica/handoff.go", "ResetVote(h.Votes.Voted)", "ResetVote(mesh.Vector{})"),
	one("successor-forgets-commits", "core/replica/handoff.go", "r.logs.Learn(h.Committed)", ""),
	one("successor-forgets-sent", "core/replica/handoff.go", "r.sender.InheritSent(h.Sent)", ""),
	one("successor-forgets-promise", "core/view/state.go", "s.Disk, s.Successor = disk, true", "s.Disk, s.Successor, s.Promised = disk, true, old.Installed"),
	one("successor-forgets-pledge", "core/view/state.go", "s.Disk, s.Successor = disk, true", "s.Disk, s.Successor, s.Pledge = disk, true, 0"),
	one("successor-uses-old-hard-states", "core/view/handoff.go", "\tm.save(nil)\n", "\tm.save(nil)\n\tm.changedAt = mesh.Moment{}\n"),
	one("successor-votes", "core/view/rights.go", " || m.state.Successor", ""),
	one("successor-needs-no-deciding-voter", "core/view/propose.go", " || m.state.Successor", ""),
	one("successor-writes", "core/view/rights.go", " && !m.state.Successor", ""),
	one("learner-is-registered", "core/view/machine.go", "state.Disk = 0", "_ = state"),
	one("registration-forgets-the-move", "core/view/proposal.go", "p.Registrations[s].Disk = state.Disk", ""),
	one("older-registration-names-the-disk", "core/view/proposal.go", "since == registration.Since && latest", "latest && false"),

	// The watermark, and what may be forgotten.
	one("watermark-on-one-promise", "core/document/window.go", "watermark.Meet(w.promised[member])", "watermark.Join(w.promised[member])"),
	one("promise-binds-once-applied", "core/document/window.go", "d.window.logged.Join(d.window.anyPromise())", "d.window.anyPromise()"),
	one("joiner-ignores-watermark", "core/document/window.go", "d.window.logged.Join(d.window.anyPromise())", "d.window.logged"),
	one("window-ignores-time", "core/document/window.go", "return age >= s.tuning.WindowTime && ", "return age >= 0 && "),
	one("trim-applied", "core/state/state.go", "\t\tstable = stable.Meet(seen)\n", ""),
	one("snapshot-drops-own-tail", "core/checkpoint/receiver.go", "sameView && held > longest.End()", "false"),
	all("snapshot-goes-back", change{"core/checkpoint/receiver.go", "applied.Includes(r.writer.state.Applied()) && ", ""},
		change{"core/checkpoint/checkpoint.go", " || !w.state.Applied().Includes(pb.Vector(m.Applied))", ""}),

	// IDs, order and versions.
	one("vote-for-a-conflict", "core/view/rights.go", "m.conflict = true", "m.conflict = false"),
	one("only-the-conflict-seen-here", "core/view/propose.go", "m.conflict || reported", "m.conflict || reported && false"),
	one("no-op-for-nobody", "core/view/conflict.go", "if loses {", "if loses && false {"),
	one("no-op-for-what-may-be-shown", "core/view/promises.go", "if !p.remembers(other) || dot.Seq <= p.Of[other].Sent[site][dot.Site] {", "if !p.remembers(other) {"),
	one("no-handoff-state", "core/view/handoff.go", "votes = m.succession.votes", ""),
	one("handoff-state-of-any-view", "core/view/promises.go", "votes.View == base || slices.Contains(votes.Skipped, base) {", "!votes.View.IsZero() {"),
	one("ids-without-backfill", "core/dedup/lookup.go", "\tif a.Backfilled() {", "\tif m.Through = nil; true {\n\t\tfor _, r := range rows {\n\t\t\tr.since = mesh.Vector{}\n\t\t}"),
	one("ledger-without-backfill", "core/dedup/ledger.go", "if !a.Backfilled() {", "if false {"),
	one("no-refund", "core/state/state.go", "loser != nil && loser.Op.IsCharge()", "false"),
	one("ignore-seen", "core/replica/apply.go", "if !r.state.Applied().Includes(e.Seen) {", "if false {"),
	one("debit-once-applied", "core/replica/write.go", "\tr.state.Account.Logged(e.Op)\n\tr.unseen = 0", "\tr.unseen = 0"),
	one("no-timeline-at-override", "core/view/promises.go", "p.Override || p.comingFrom", "p.comingFrom"),
	one("no-timeline-at-restart", "core/view/promises.go", " || p.comingFrom(Ballot{}).Len() >= 2", ""),
	one("any-timeline", "core/document/timeline.go", "return v != d.forks.versionOf(v.Vector)", "return false"),
	one("missed-timeline-is-final", "core/service/read.go", "s.refuseOnceFresh(c, errGivenUp)", "s.refuse(c, errGivenUp)"),
	one("unsigned-versions", "core/service/signer.go", " && signature == s.sign(doc, v)", ""),
	one("404-while-stale", "core/service/read.go", "s.refuseMissing(c, read.Doc)", "s.refuse(c, errNoDocument)"),
	one("one-clock-opens-a-day", "core/pool/gate.go", "dates[mesh.Sites-2]", "dates[mesh.Sites-1]"),
	one("one-clock-rewinds-a-day", "core/pool/gate.go", "behind(a) && behind(b) && g.readSince(a, b) && g.readSince(b, a)", "behind(a)"),
	one("bug-rewind-by-an-old-reading", "core/pool/gate.go", " && g.readSince(a, b) && g.readSince(b, a)", ""),
	one("no-rewind", "core/pool/gate.go", "return g.day.Rewinds() < maxRewinds", "return false"),
	one("rewind-refills", "core/pool/book.go", "		b.day = day\n", "		b.day = day\n		b.calendar.runs[b.calendar.find(day.Date())].quota = b.calendar.runs[len(b.calendar.runs)-1].quota\n"),
	one("ledger-of-one-opening", "core/dedup/archive.go", "uint64(r.Op.Day.Date())", "uint64(r.Op.Day)"),
	one("early-payload-drop", "core/transfer/payload.go", "} else if !inHistory {", "} else if !inHistory || true {"),
	one("expire-recorded-payload", "core/checkpoint/checkpoint.go", "!copying && !around.Refers(id)", "!copying"),
	one("skip-missing-payload", "core/replica/follow.go", "r.transfer.Payloads.Require(id, site)", "r.transfer.Payloads.Require(id, site) || true"),

	// Documents that are applied apart, and copied after their snapshot.
	one("install-without-texts", "core/checkpoint/receiver.go", "!textsMayWait {", "!textsMayWait && false {"),
	one("install-without-payloads", "core/checkpoint/receiver.go", "here := r.require(in, &in.payloads, in.tailPayloads)", "here := r.require(in, &in.payloads, in.tailPayloads) || true"),
	one("trim-without-texts", "core/checkpoint/checkpoint.go", "if w.state.Docs.Gaps() > 0 {", "if false {"),
	one("trim-without-history", "core/checkpoint/checkpoint.go", "if w.state.Docs.Gaps() > 0 {", "if !w.state.Docs.HasAllTexts() {"),
	one("install-without-history", "core/checkpoint/receiver.go", "!historyMayWait {", "!historyMayWait && false {"),
	one("bug-learner-gives-up-history", "core/transfer/history.go", "again && r.config.Active()", "again"),
	one("history-is-not-copied", "core/document/gap.go", "if d.gap.After.Includes(m.ImageVersion) {", "if true {"),
	one("fresh-while-merging", "core/document/merge.go", "return min(applied, d.queue[0].freshAt)", "return applied"),
	one("fresh-read-skips-the-queue", "core/service/read.go", "c.atLeast = new(d.Version())", "c.atLeast = new(d.Shown())"),
	one("ids-leave-the-cache", "core/dedup/lookup.go", "cached != nil {", "cached != nil && false {"),

	// Holds.
	one("429-while-stale", "core/service/tokens.go", "s.refuseOnceFresh(c, errEmpty)", "s.refuse(c, errEmpty)"),
	one("raise-without-notice", "core/pool/notice.go", "n.given && now.Sub(n.since) >= noticeTime", "true"),
	one("notice-unheeded", "core/pool/notice.go", " && !v.Board.look(day).raising", ""),
	one("429-without-news", "core/service/tokens.go", "s.config.Log.HasRecentNews() && ", ""),
	one("429-for-held-tokens", "core/pool/notice.go", "t.Limit-t.Spent ", "t.Limit-t.Spent-t.Held "),
	one("outranked-while-the-hold-is-passed", "core/pool/admit.go", "case p.elsewhere:", "case p.elsewhere && !a.outranked(v, day):"),
	one("429-for-a-slow-pass", "core/service/tokens.go", "return errNotPassed", "return errNoHeadroom"),
	one("hold-made-by-a-late-clock", "core/pool/admit.go", "v.WallLag + req.TTL", "req.TTL"),
	one("first-copy-of-a-hold-counts", "core/pool/holds.go", "last == nil || c.expires > last.expires", "last == nil"),
	one("expiry-closes-every-copy", "core/pool/holds.go", "Op{kind: opDiscard, Day", "Op{kind: map[bool]opKind{false: opDiscard, true: opRelease}[c.expires <= t.Wall.UnixMilli()], at: t.Wall.UnixMilli(), Day"),

	// Model calls and budgets.
	one("expired-debt-is-forgiven", "core/pool/debts.go", "append(t.ops, d.about(opPay))", "append(t.ops, Op{kind: opReport, Day: d.day, hold: d.id, frees: d.tokens})"),
	one("debts-lapse-at-midnight", "core/pool/book.go", "\t\tb.holds.lapse()\n", "\t\tb.holds.lapse()\nb.debts = newDebts()\n"),
	one("any-site-pays-a-debt", "core/pool/debts.go", "p.elsewhere = !a.keeps(d.keeper)", ""),
	one("no-op-forgives-its-debt", "core/pool/op.go", "if op.PaysDebt() {\n\t\treturn op", "if false {\n\t\treturn op"),
	one("overrun-is-not-recorded", "core/pool/debts.go", "if op.overrun > 0 {", "if false {"),
	one("budget-spent-from-any-room", "core/pool/budget_steer.go", "if p.needs[today] > c.spendable(a.self.Site) {", "if false {"),
	one("budget-ignores-overdrawn-sites", "core/pool/budgets.go", "tokens += min(c.room[other], 0)", "_ = other"),
	one("budget-is-not-adopted", "core/pool/budgets.go", "if b.adopted[site] < b.version {", "if b.adopted[site] < 0 {"),

	// The bugs that the simulator found, put back.
	one("bug-seen-not-committed", "core/replica/apply.go", "if r.logs.Learn(e.Seen) {", "if false {"),
	one("bug-unsound-donor", "core/dedup/archive.go", "if able == 0 {", "if true {"),
	one("bug-unsynced-disk-id", "core/view/machine.go", "config.Random()\n\t\tm.save(nil)\n", "config.Random()\n\t\tm.synced = m.state\n"),
	one("bug-hole-in-log", "core/shardlog/disk.go", "\tfor i := range d.unsynced {", "\tfor i := range d.records {\nd.records[i].held = d.records[i].held.Meet(keep)\n}\n\tfor i := range d.unsynced {"),
	one("bug-highest-view", "core/view/machine.go", "if m.current.Ballot.Less(v.Ballot) {", "if m.current.Ballot.Less(v.Ballot) && (m.later == nil || m.later.Ballot.Less(v.Ballot)) {"),
	one("bug-early-watermark-candidate", "core/document/window.go", "!at.Stable().Includes(w.notedAt) && ", "false && "),
	one("bug-sent-after-promise", "core/view/rights.go", "if peer.Active || ", "if true || "),
	one("bug-early-409", "core/service/admit.go", "applied && why == nil && log.MayChangeView():", "false:"),
	one("bug-no-op-settlement", "core/entry/entry.go", ", Op: e.Op.ForNoOp()", ""),
	one("bug-stale-409", "core/service/admit.go", "s.refuseOnceFresh(c, reused)", "s.refuse(c, reused)"),
	one("bug-forgotten-votes", "core/shardlog/votes.go", "own: old.own, ", ""),
	one("bug-ack-without-dedup-record", "core/service/admit.go", "same && c.recalled && ", "false && "),
	one("bug-reregistered-voter", "core/view/promises.go", "Installed.Less(p.Proposal.Registrations[site].Since)", "Installed.IsZero()"),
	one("bug-one-archive", "core/dedup/archive.go", "mirrored.Meet(a.archived)", "a.archived"),
	one("bug-write-after-install", "core/replica/checkpoint.go", " && r.logs.Written() == r.logs.Held()", ""),
	one("bug-unclaimed-advance", "core/pool/steer.go", "\ta.claimAdvance(t)\n", ""),
	one("bug-committed-without-causes", "core/shardlog/votes.go", "committed.Meet(l.heldWithCauses())", "committed.Meet(l.Held())"),
	one("bug-start-without-causes", "core/view/change.go", "start = m.config.Logs.WithCauses(start)", ""),
	one("bug-fenced-by-a-failed-view-change", "core/view/proposal.go", "round = max(round, theirs+1)", ""),
	one("bug-low-override", "core/view/proposal.go", "round += era - round%era", "round += 0"),

	one("conflict-tells-one-side", "core/text/claim_apply.go", "\t\tm.patches.noteRival(rival, m.dot, &m.generations)\n", ""),
	one("conflict-lapses", "core/text/bracket.go", "if rivals == noDots || ", "if true || "),
	one("conflict-with-oneself", "core/text/claim_apply.go", "case other.author == own.author || ", "case "),

	one("erase-hold-before-stable", "core/document/legal_hold.go", "placed <= stable[site]", "(placed <= stable[site] || true)"),
	one("erase-behind-own-hold", "core/service/erase.go", "if s.config.Log.AwaitsOwn(entry.PlaceLegalHold) {", "if false {"),
	one("erase-applies-redacted-edit", "core/state/state.go", " || e.Redacted && !e.Erased", ""),
	one("erase-leaves-log-on-disk", "core/erasure/erasure.go", "malformed == nil && redactRecord(&record, cl.names)", "false"),
	one("erase-logs-late-edits", "core/replica/follow.go", "r.redactIfErased(s)", "s"),
	one("erase-ignores-running-jobs", "core/erasure/erasure.go", "if round < p.round {", "if round < 0 {"),
	one("erase-takes-late-payloads", "core/transfer/payload.go", "if ps.config.Erasures.Erased(m.Chunk.GetDocument()) {", "if false {"),
	one("erase-waits-for-deleted-payload", "core/transfer/pull.go", "if c.GetErased() {", "if false {"),
	one("erase-forgets-late-charge", "core/state/state.go", "if e.Erased && e.Record != nil {", "if false {"),
	one("erase-snapshot-without-tombstones", "core/document/adopt.go", "a.erased = append(a.erased, doc)", ""),
}
