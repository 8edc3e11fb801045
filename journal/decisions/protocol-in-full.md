# The protocol in full

Status: stands. It describes release 0.4.

[The manual](../../docs/protocol.md) states the protocol's rules in brief. This entry has the same rules under the same numbers, with their special cases, their time limits and the arguments for them. It is kept apart because only somebody who changes the protocol needs those. If you change a rule, change it in both places.

It assumes that you know Paxos, Raft or Viewstamped Replication. [Architecture](../../docs/architecture.md) shows where the protocol sits in a node, and the [glossary](#glossary) is at the end.

Documents hash to 64 **shards**. Each shard runs the protocol by itself, with one **replica** at each site. All that follows is about one shard.

## In brief

- **There is no leader.** Each site appends only to its own log, and copies the other two. Edits merge in any order that respects their causes, so the three logs need no total order.
- **An entry is committed once two sites have synced it and voted for it in the same view**, and their votes have been counted. That is the second phase of Paxos, with each site as the only proposer for its own log.
  An edit is therefore acknowledged after one round trip to the nearest site, and losing a site needs no election.
- **A view change is the first phase of Paxos, for all three logs at once.** Its participants promise a ballot, stop writing, and start the new view from the longest logs among them.
  It is needed to take back a restarted replica, to drop a lost one, and to resolve a conflict over an edit's ID.
- **A replica that has restarted does not trust its disk.** As in Viewstamped Replication's recovery, it must hear from both other sites before it counts again. So a disk may be empty, or an old backup.
  Only a [seal](#the-seal) in the machine's memory can prove that a disk is current, and then one other site is enough.

| in Paxos or Viewstamped Replication | here |
| --- | --- |
| primary | every member, for its own log |
| ballot, view number | ballot |
| accept, `Prepare` | an update that carries entries |
| accepted, `PrepareOK` | a vote, which covers a prefix of each log |
| prepare and promise, `DoViewChange` | a promise, sent to every participant |
| `StartView` | nothing is sent: each participant works out the same view, and installs it |
| recovery | a view change of all three sites, which registers the new incarnation |
| state transfer | a fetch, or a snapshot |

## What may fail

Messages may be lost, repeated, delayed or reordered. Any process may crash, pause or be cut off, and may live on after it has been replaced. Nodes do not lie.
No clock bears on safety, except that wall clocks give a charge its date, and each process's monotonic clock measures how long a version stays usable.
A machine's memory must not go back in time, as it does if a snapshot of a running machine is restored. Clocks [catch most such cases](#the-seal) if the node was not running in the snapshot.

A disk may come back empty, damaged, or as an old copy. It is **bad** from then until its replica has installed a view, and has copied all the texts, history and dedup records.
**Safety assumes one bad disk at a time for each shard.** A replaced process that still runs counts as a bad disk if it was pledged, or had never installed a view.
Two sites must not be replaced at once while both their old processes run and are still listened to. That includes a node that is started again, with its seal, on a machine that its site had left. [Most such cases wait for an operator](#replaced-processes).
Two bad disks lose only what the third site had not voted for. They never form a view without it, and [wait for an operator](#two-bad-disks) if the sites can tell that something may be missing.

## State

An **incarnation** is one run of one replica. It has a random ID, and ends with its process, unless it is [handed off](#handoff) to another node or leaves a [seal](#the-seal).

| on disk | |
| --- | --- |
| the three logs, and the **view** that they belong to | a view has a ballot, two or three **members**, and a **start**: the length of each log when it began |
| `Promised` | the highest ballot that this replica has promised |
| `Registrations` | for each site: which incarnation speaks for it, from which disk, and since which ballot |
| `Voters`, `Pledge` | see [retirement](#retirement) |
| `Disk`, `Whole`, `DiskInstalled` | a random name for this disk; whether it has ever been part of a view, and the last such view |
| `Restored`, `Old`, `Rejoined`, `Owed`, `Forgotten` | see [two bad disks](#two-bad-disks) |
| `Sightings` | see [replaced processes](#replaced-processes) |
| `StandsIn` | the disk was begun blank to [take over from another node](../../docs/node-groups.md#when-shards-move), and has never worked |

All but the first row is the **hard state**. One more thing is deliberately kept only in memory: `Installed`, the last view that *this incarnation* installed.
A restart without a seal forgets it, and that is how a replica knows that it may have forgotten other things.

Each site probes the other two ten times a second. The answer holds the replica's hard state as it is on disk, `Installed`, the ends of its logs and its vote.

## How an edit is acknowledged

A client sends an edit to site A. B is the nearer of the other two.

1. **A admits it**, if A is active (rule 2) and has applied the view's start. It recognises a retry by the edit's ID, checks the base version, and takes the tokens from A's own quota.
   The edit, its ID and its charge become one **entry** at the end of A's log. The entry also records how much of each log A had applied.
2. **A sends the entry to B and C while its own disk syncs it.** If A crashes now, B may hold an entry that A's disk lacks. That is safe, because A's next incarnation never writes in this view.
3. **B appends it to its copy of A's log, and syncs.** Then B votes: it tells both others how much of each log it has synced. A votes too, once its own sync is done.
4. **A counts B's vote with its own, and so knows that it is committed**, one round trip after step 2. It first [syncs that count](#one-content-under-an-id), unless B says so too. B and C know that on A's word, or on seeing each other's votes in the same view.
   Each also counts A's vote with its own, and so shows the edit after one trip, if [no rival can come before it](#one-content-under-an-id) or the view has only two members.
   A replica counts it as committed only once it also holds the entry's causes, so that it could apply it with no other site's help.
5. **Each site applies it**, once it has applied all that A had applied in step 1. Nothing is shown to a reader or a watcher before it is committed.
6. **A acknowledges it** when it has applied it and merged it into the text, and its own sync is done.
   If the text leaves memory first, A acknowledges without merging, and every later read of it waits for the edit.

A site that is cut off from both others gets no second vote, so it acknowledges nothing. Its uncommitted entries may later be kept or cut, and its clients retry elsewhere under the same IDs.

An entry is pushed once. A replica that learns of entries it lacks fetches them from any site that has them, or takes a snapshot if they have been trimmed.
When the link between two sites is slow or cut, the third relays their entries. From a round trip of a second, it carries their other messages too.

## View changes

### The rules

The code and the model cite these by number.

1. **State.** A replica shows others only hard state that is on disk.
2. **Active.** An incarnation is active while it has installed the view that its logs belong to, and has promised nothing since. Only then does it write and vote ([two exceptions](#acknowledging-through-a-view-change)).
   A view is **open** once two sites have installed it, which commits its start. Nobody writes in it before that.
3. **Reading.** A proposer uses only states that it asked for after its own last changed. It merges their registrations and voters, and the highest ballot wins.
4. **Fencing.** An incarnation that has installed a view, and finds a later incarnation registered for its site, stops for good.
   So does one that finds any other registered for it by a site that has installed a later view: see [the seal](#the-seal).
5. **Quorum.** All three sites may form a view. Two may if both have **recovered** and neither is pledged to the third site, or if they are exactly the voters and one has recovered and kept running.
   An incarnation has recovered if it has installed a view since it was last registered.
6. **Ballot.** The proposal's ballot is higher than any in those states, and registers each new incarnation. It is a function of the states, so two sites that propose the same members make the same proposal.
   A new incarnation also outbids any registration for its site that the uninvited third site shows, which a failed view change may have left there.
7. **Promise.** The proposer promises first. A replica promises only if the proposal names its incarnation and its hard state is still as the proposer read it, like a compare-and-swap.
   (It may meanwhile have installed a view that it had already promised.) It syncs the promise, and then sends it to every participant, with its view and the ends of its logs.
8. **Install.** With the promises of *all* participants, each takes those with the highest view, and the longest of each log among them. That is the new start.
   (After an override or a restore, it may hold entries whose causes are gone. Each participant leaves those out.)
   It fetches what it lacks, cuts what lies beyond, and saves the logs and the view in one write.
   Each member's log then continues with a **begin** entry, which every replica writes for itself, so that applying the logs starts the view.
   A replica that took no part may **enter** the view in the same way. It then follows the logs, but does not vote.
9. **Retirement.** See [below](#retirement).
10. **Lost disks.** Three blank disks found a shard only if every node of two sites, and most of the third's, agree that it is new. Two lost disks beside one good one wait for `quillmesh override`,
    unless one of them is retired and the good one has kept running: the two voters then form a view first.
    So does a view whose start would lack an entry that a participant which has kept running knows to be committed, and one of two disks that are [known to be old](#two-bad-disks).
    An override may leave out only the site that it names.
    `disk restore` marks a disk until it next installs a view. If all three sites are here, each on such a disk or a blank one, only the blank ones count as lost: the operator has given up all that came after the backup.
11. **Quota.** Each view splits what is left of the shard's tokens, for every date, afresh among its members. A site spends only its own share.
12. **Freshness.** The answer to a probe proves freshness only if the two incarnations are a quorum by having recovered: see [below](#freshness).
13. **Timelines.** A replica enters a view only if that view's history has all that the replica knows to be committed, and has not leapt over its own view: see [below](#overrides-and-timelines).
14. **Forks.** Every node records each shard's latest timeline in the placement table. No shard is taken over, and no view is formed, on the word of one site from an earlier timeline. Every new ballot is above that record ([why](forks.md)).

A view change that fails is simply abandoned. Its promises stand, so its participants cannot write until a later one succeeds.

### How a site returns with an old disk

C restarts from last week's backup. It cannot tell that from a good disk, so every restart without a [seal](#the-seal) goes this way.
The one exception is a site that has [retired](#retirement) another together with its partner: it needs only that partner in steps 3 and 4, if the partner has kept running.

1. C is a new incarnation, and has installed nothing. It is not active, so it neither writes nor votes, and it answers no client.
2. Its probes show that A and B are ahead. It fetches entries or a snapshot, and enters their view, cutting any old entries that the view did not keep. A and B carry on meanwhile.
3. Once it has caught up, it proposes a view of all three. It has not recovered, so rule 5 denies it a view of two. With only A, it could miss entries that B and the old C had committed.
4. A and B promise, and the start includes all that they hold. Whatever C's forgotten votes helped to commit has a second vote from A or B, so it is there.
5. The proposal registers C's new incarnation. If the old one is still running somewhere, it is fenced.
6. C installs the view, applies its start, and so learns its quota and the IDs in use. After one probe has proved it fresh, it serves. Any [texts, history and ledger rows](#documents-and-snapshots) that it still lacks come afterwards.

### When to propose, and with whom

No committed entry depends on this section, but for one [wait](#overrides-and-timelines). The code is [`view/propose.go`](../../internal/core/view/propose.go).

A replica's failure detector, [`health`](../../internal/core/health/health.go), grades each other site from its answers to probes. (A node has another, `liveness`, for its connections.)

| grade | |
| --- | --- |
| **Down** | no answer for 1.2 s, or its process is known to have ended |
| **Slow** | no answer for 240 ms, or a round trip of 400 ms, or 300 ms spent saving its hard state or [standing aside for a slow disk](../../docs/node-groups.md#when-shards-move) |
| **Up** | otherwise |

It also keeps a [record of each site's **work**](../../internal/core/health/work.go), since one in a crash loop, behind a narrow link or mostly paused still answers now and then ([why](half-alive.md)).
An answer shows work if it comes from a member that has installed its view and caught up. A node keeps the same record of its [neighbours](../../docs/node-groups.md#when-shards-move).

| word | |
| --- | --- |
| **arrears** | the time lost in pauses of 240 ms or more, less the time worked between them. 1.2 s of unbroken work clears them. A dead site's arrears are its silence. If a site was taken back without having restarted, only its arrears since then count towards dropping or retiring it |
| **outage** | a restart, a pause of 1.2 s or more, or shorter pauses that add that much to the arrears |
| **unsteady** | for 15 s after an outage that came within 15 s of another. It **falters** until it has worked for 1.2 s |
| **missed** | it falters; or it is in a pause, and is unsteady or has 1.2 s of arrears |

These limits, and those below, are **stretched** up to 16 times while even the better of the two other sites keeps losing a third of its time in pauses ([why](settling.md)). One steady site, or the loss of this one's own links, leaves them as they are.

A replica has **caught up** when it has synced and applied what its peers had committed 1.2 s ago. Otherwise it is **behind**, and proposes nothing.
One that has caught up wants a view change when it is not active in an open view, has just moved, holds an ID conflict, or is told to override.
So a site that was dropped proposes its own return. Working members never invite it.
One that has restarted or been dropped first gives the other two up to 0.9 s to open a view of their own.
A site **flaps** if its answers have twice come back and failed again within 1.2 s. The others tell it so. If they can do without it, it then puts off its return until it has lasted for 1.2 s.

A member of a view of three also wants one in order to drop another. A member is **absent** for as long as it is not both active in the view and caught up.

| the absent member is | it is dropped |
| --- | --- |
| heard, has worked in this view, which is 1.2 s old, and is missed at both other sites | at once, if its tokens or decisions are wanted, it is to be retired, or a wall or revocation waits |
| heard, and active but behind or missed | after 10 s of absence; or of arrears, if it is unsteady and its process is that old |
| unsteady, with 10 s of arrears, and has worked in this view | at once, if it is Down at both other sites |
| heard, but not active | after 15 s, since it will probably propose a view of its own |
| heard, not active, and in a crash loop: this is at least its third start since it last did its share | at once, but only once for each start |
| Down here, but heard by the third site | never, since only a link has failed |
| known to have ended | at once |
| Down at both other sites | after 10 s, or after 1.2 s if its tokens or decisions are wanted, watchers wait for its [bounds](#stamps-and-bounds), it is to be retired, or a wall or revocation waits |

Whom to invite follows one rule:

- **Invite the sites that are up.** A site is **welcome** if it is Up, here or at the third site, and is neither behind nor a dropped site that flaps. If just one site is welcome, and the two are a quorum, the third is left out. Otherwise every site that has caught up is invited too.
- **Leave out a silent site for a while.** One that keeps the others waiting for the whole timeout, 0.9 s, is not welcome for the next 1.2 s, even if it seems to be Up.
- **Wait for a disk that cannot be left out.** While a participant syncs its state, the timeout stands still, for up to 7.2 s, if the participants are exactly the sites that are heard.
- **Back off at random** after a refusal, over a window that grows with each failure.

The choices were [measured](one-view-change-rule.md). The same test decides when to stop waiting for a promise, and which proposals to refuse: those that leave out a member that is welcome and Up, and has not been missed in the last 0.9 s.

### Acknowledging through a view change

Paxos stops accepting after a promise. That would pause writes for a round trip whenever a site is dropped or returns. Two exceptions remove the pause ([measured](no-pause.md)).

- **Continued votes.** If exactly two active members go through the view change, each still votes for entries in those two sites' logs.
  Both stopped writing when they promised, and each promise covers its maker's whole log, so the new start cannot cut those entries.
- **Speculative entries.** A site knows where its own log will end if the new view carries on from the present one. So it writes the next view's entries at once, and sends them behind its promise.
  They join the logs at the install, and commit like any others. If the view never comes, or starts from other logs, they were never entries.
  They may spend only a third of the site's quota, which no new split can take from it, and the reservations that the site keeps itself, which no other log can end.

### One content under an ID

A retry may be logged at several sites. The copies are the same edit, and it is applied and charged once. But a faulty client may send *different* edits under one ID to two sites at once.

A replica that holds both stops voting, so nobody votes for both, and proposes a view change. Each promise says what its maker has voted for, and how much of its own log it has counted as committed.
The new view keeps a copy that may have been committed, and turns its rivals into **no-ops**. If none may have been, the first in order stays: that of the stamps, below, or else that of the sites.

Say that A and B logged the two, and C is slow or lost. Only C, their **arbiter**, can have voted for either, and only C knows which. So A and B must be able to tell which one anybody may have shown:

- **Rival copies have an order.** An entry that has an ID has a **stamp** for each other site. A view change that lacks the arbiter's word, because it is absent or has restarted, goes by the stamps for that site.
- **The arbiter shows a copy on its own vote only if no rival comes before it, or still can.** A **bound** is a site's promise that its entries beyond some place, in one view, have at least some stamp.
  C shows A's copy once it holds no conflict, and has a bound of B's above the copy's stamp, with all the entries before that bound. Only the process that writes a log gives bounds for it, so a successor gives none.
  Without such a bound, C shows the copy on A's word, or once B has voted for it too.
- **A promise ends the counting of an absent site's votes.** Until it next installs a view, a replica acts only on the votes of its **witnesses**: the sites that came from its view to every view change that it has promised since.

So every commit is either in A's and B's promises or is of the first copy, and they need not wait for C.

Two sites that have restarted remember neither votes nor counts, and either may be on a bad disk. So in a view of three, a site first **backs** an entry: it syncs a row that says how much of the other logs it votes for, and how much of its own it counts.

- For a vote, that row goes in the entry's own write. A count takes a second sync, unless the voter's answer says that the entry is committed, because no rival can come before it. So does a late vote.
- A copy that was shown out of its turn is therefore backed on two disks. A view change of all three keeps the copy that any disk backs, and otherwise the first.

Both copies are kept only if an override leaves out one site while another has restarted, or if two restart while any runs release 0.3.

A replica that has stopped voting still casts **late votes**: for an entry that one other site logged and the third, a witness, has voted for. That entry is already sure to be kept, and this lets it be shown sooner.

### Stamps and bounds

Any stamps are safe, so long as a site keeps to its bounds. These choices only make them quick ([why](one-trip.md)).

- A stamp is the time at which the entry should reach the arbiter, by the arbiter's monotonic clock. So an edit and the bound that passes it arrive together, however long the links are, and whatever the wall clocks say.
- Every update carries a bound. Each node also sends each other one **notice** for all their shards, five times a second, from which they learn the clocks and the links.
  For a shard that the arbiter has used in the last minute, or is watching, a notice goes whenever no bound has gone for 3 ms.
- If B lies between A and C, its vote reaches C together with A's entry, which then needs no bound. C tells A to **yield**: to put its stamps and bounds 2 s ahead. B's entries then wait for no bound either.
  So on the standard links only the middle site is sent frequent bounds, on equal links every site is, and on links of a few milliseconds none is. The sites need not agree on that, and it changes with no view change.

While a member is silent, the other two show each other's edits up to a round trip later, until they have dropped it: after 1.2 s, if anybody is watching.

### Retirement

While one site is lost, rule 5 would make a survivor wait for it after a restart without a seal. So the two members of a view may retire the third site, in two steps:

1. Each saves a **pledge** never to form a view with the third site alone.
2. On hearing its partner's pledge, each saves that the **voters** are these two.

From then on every quorum includes both of them. So either may restart, and recover from the other alone. If both restart, they need both their seals or the third site, since both disks may be from a retirement that has long since ended. The next view of all three ends the retirement.
A site is retired when its process is known to have ended, when its [arrears](#when-to-propose-and-with-whom) reach 15 s, on `quillmesh retire`, or when a survivor is told to stop. One that answers steadily and stands aside for a slow disk runs up no arrears towards that ([why then](recovery-without-an-operator.md)).

### Taking over beside a retired site

With node groups, a voter's neighbour may take over on the other voter's word alone. The old host does not know, and could form a view with any later incarnation at the other site.
So a new incarnation joins no view with a replica that is pledged to its site until it has **attesters**: nodes that have saved its very placement table. Tables only grow, so no node attests two rivals.
A node may have restarted on an old disk, so it is **informed** only once it has heard every node of the two sites. The attesters must include both hosts, and be one of these:

- most of the two sites' nodes, all informed. Of two halves, the one with the first name is most;
- all the other site's nodes. If the shard has just moved here, they must be informed, or all of this site's nodes must be attesters too.

[`model/takeovers`](../../internal/check/model/takeovers/takeovers.go) checks that. It assumes that all nodes know of the same nodes. A node saves a claim of its own before it tells anybody.

### Handoff

Moving a shard to another node of its site is not a restart. A **learner** copies the shard. The old replica then stops for good, and hands its state, its votes and the end of its logs to that one learner, its **successor**, which also fetches from it the [payloads](#documents-and-snapshots) that those entries name.
The successor is the same incarnation on another disk. It has forgotten nothing, so its disk never counts as lost, and it is a quorum with either other site ([why](handover.md)).
Until its first view change it does not write, and casts only late votes. If the old node dies before the handoff, the learner becomes a new incarnation.
So it does if the old replica was [pledged](#retirement), since a successor would need no attesters ([why](../bugs/0.4/hung-host.md)).

### The seal

A good disk and an old copy can hold the same bytes, so only something outside the disk can tell them apart. That is the **seal**: a small mapped file in memory, which outlives the process and is lost in a reboot ([why](seal.md)).

| it holds | written |
| --- | --- |
| the number of the store's last synced commit, and the run of the node that made it. Each commit records both on the disk too | before any replica hears that the commit is synced |
| for each replica: its incarnation, `Installed`, its vote, what it knows to be committed, and the place of its last decision | at the end of each step, before anything is sent or shown |

A new process whose disk has that commit has forgotten nothing. Each replica **resumes** its incarnation, as its own [successor](#handoff), and so is a quorum with either other site, even one that has resumed too.
It first hears another site, and fetches any entries that it had shown before its own disk had them. In each of these cases it starts as a new incarnation instead:

| | how it knows |
| --- | --- |
| the machine has rebooted, or cannot keep a seal | there is none, or it has another boot's ID |
| the disk is empty, salvaged, or was written by another program | its last commit is from another run |
| the disk is an old copy | its last commit is an earlier one. The node then marks it as [old](#two-bad-disks). Only `disk restore` makes it count towards a full restore |
| the node has run on another disk since this one | its last commit is from an earlier run that this seal followed. It is marked as old, unless it is the last disk that installed a view, just as that was left |
| the seal is a copy | the seal records its own inode and `ctime`, which no copy keeps |
| the old process still runs | it holds the seal's lock |
| the incarnation was handed off | a handoff first breaks that replica's seal |
| the incarnation was replaced, or history was wound back | the other site's state fences it (rule 4), or shows another timeline |
| the machine went back to a snapshot of its memory | its wall clock has been set since the last process began, or is over a second behind another site's; or that site shows a vote that the disk lacks |

The last row is no proof: such a snapshot passes if its clock looks right and the other site heard nothing since.
A genuine seal may also lie on a machine that its site has left. So a voter that has just resumed cannot vouch for a partner that has restarted without a seal (rule 5).
If that partner's disk was lost, the view of three that follows knows nothing of the incarnation on the other machine, whose registration is the later. So a later view fences it too (rule 4), and that view of three begins a [timeline](#overrides-and-timelines) ([why](../bugs/0.4/left-seal-1.md)).

### Overrides and timelines

`quillmesh override SITE` lets the other two sites, or all three, form a view against rules 5 and 10. It gives up whatever only the missing disks held, with every entry that depends on it.
An override, or a restart of two sites at once without seals, may wind history back, so that view begins a new **timeline**. So may a restart of two pledged sites of which only one has its seal, and that begins one too if all three run 0.4 or later. A version names the timeline of its newest edit, and one that was given up gets 410 ([why](branches.md)).

If an override's view change fails, the next that relies on its promises is an override too.

A new timeline uses the same places in the logs for other entries, so counting entries cannot tell whether an old disk belongs to it. Each view therefore lists its last 256 **forks**: the timeline that was left, its last view, and how much of that view's logs was kept.
A replica finds the last timeline that its own history shares with a later view's. If it has committed anything beyond the point where they parted, it never enters that view. After a restart, that goes for all that it holds, unless it took part.

- Once both other sites are in later views, it stops. Once they are both active, or share a timeline and either one has kept running, that timeline descends from the copy's, or all three disks are restored, its node sets that copy of the shard aside for the operator, and starts a blank replica. One site's word is not enough, since that site's may be the disk that was given up.
- A disk that was given up may have the highest ballot, after an override or under a fast clock. But a timeline begins only with all three sites, or by an override. So if the other two share another timeline, neither has promised
  that ballot, and one has kept running, they ignore the restarted replica. It stops when it sees them both active. If all three have restarted, they wait, and `status` says why.
  Such a replica proposes no view of two with a running site that has not promised its ballot, even if it does not hear the third.
- A view that replaces one of two voters without attesters begins a **branch**. That is a timeline for versions and forks. The rules in this list compare **trunks**: the last timelines that were not branches ([why](forks.md)).
- The registrations on a restarted replica's disk from another timeline fence nobody.
- Two voters can also forget a view on one timeline. Every view needs the promises of both, so a history has none between two ballots that one of them promised in a row. That is a **leap**. It ends with its era, since an override needs no such promise.
  Each promise has its maker's leaps since it last installed a view, and each view keeps 256 of its history's. A replica never enters a view that has leapt over its own ([why](../bugs/0.4/given-up-disks.md#5-no-site-that-knows-the-true-view-is-active)).
- No view is proposed, but by an override, with a replica that may be from another history, until it has entered or promised the proposer's. That is one on another timeline, within a leap, or in another view since the proposer's view retired a site.
- A blank disk's view is no reason to stop. Nor is one with no timeline or override that the replica's own history lacks, until both other sites are active in one view.

### Two bad disks

Every view that two restarted replicas take part in has the third site too, so it starts with all that the third has voted for. What only the two bad disks held is gone, unless one of them is brought back.
Each promise says which entries its maker knows to be committed, held or not. If a participant has kept running, and the start would lack one of those or the cause of an entry, nobody installs the view.
All wait for another disk, or for an override.

A third site that was cut off, or has restarted too, may know of no such entry. So they also wait whenever two disks are **known to be bad**: blank, replaced by another, or **old**.

- `disk restore` marks a disk as old, unless it upgrades a data directory of 0.1. So does a node whose [seal](#the-seal) shows that the disk has gone back. So does its replica, if a site that has kept running shows a vote or a view that the disk had forgotten.
- The mark counts until a participant is in a view that is no earlier than the disk's first promise since. That view's start has all that the site had helped to commit.
- One such disk is enough if all three sites have restarted, and none has the entries that its seal showed to be committed (`Forgotten`).
- A blank disk that took over from another node does not count, once a voter that still runs has installed a view with it.
- They need not wait if the third site is one of two [voters](#retirement), since it has then voted for everything.

That leaves one way to lose an edit with no override ([why](../bugs/0.2/known-22.md)): one of the two disks is a copy that nothing marks, and that no running site knows to be old.

A disk whose shard is **damaged** starts blank, but for a note of its view and of where its logs ended (`Owed`), if those can be read. Once it holds as much of that view again, or a later view of the same timeline,
and hears a site with a full copy, it no longer counts as lost. It then has all that its site voted for, like an undamaged disk that has caught up. So damage at two sites stops nothing unless the third lacks an entry.

A **full restore** puts every site on a backup at once. It keeps whatever was committed before the first of its copies was taken, since each such entry had two votes, and at most one site may be blank.
One copy beside two blank sites waits for an override: that site may have been behind. Otherwise an old disk counts as lost if the newest view knows its site by another disk, but a restored one is excused that,
since shards move between the copies. The argument does not need it, and the model, whose disks have no names, checks a full restore without it.

### Replaced processes

The old processes of two sites are a quorum, and nobody can tell them from dead ones while they are cut off. Three rules keep their replacements from becoming a second cluster ([what is left](../bugs/0.3.1/disks-10.md)):

- A disk records where each member ran when it installed a view: the machine's name and ID, the peer address, and the data directory's path and inode. The latest record at any site counts.
  Held against that, a new incarnation is, in this order: in place; on the same files and machine at a new address; on the same files on another machine; or on a copy or a blank disk.
  If two sites are further down that list than the third, they wait for an override, unless the third is one of two voters. A disk of 0.3 that no site has a record of is in place only if its seal is beside it, or it has a file that was made before its last process started.
- Of two processes under one name, a node listens only to the later. But if it already hears two at another site, it keeps to the earlier, and refuses the later.
- A process that is not listened to is sent that node's registrations, which fence it (rule 4). It then starts no replica again until that node listens to it.

## The deciding site

Some things must be decided once: whether a suggestion is accepted or rejected, which of two rival rewrites is applied, and who settles a conflict. One member of each view, the **decider**, does that for the shard.

1. Any site logs a **request**, as an edit that adds pins to the text and changes no word. An `if_unchanged` edit is a suggestion and its request in one entry, with its charge. So proposing needs no particular site.
2. When the decider has merged a request, and every edit that was acknowledged before that was sent, it checks the words against its newest text, and logs a **decision**: one edit that removes the request and, if it accepts, applies the patches.
   What a person accepts is an edit on the newest text that also names its proposer's base, on which it finds its rivals. If that is too old, it names the rivals, which the text has [kept for it](lookouts.md).
3. The asking site answers its client when it has applied the decision. A decision's edit ID names the verdict and the suggestion, so the dedup records answer any later retry.
   An acceptance's content also names the suggestion's first pin, which tells it from another that was kept under the same ID. Once an ID has any verdict, no other suggestion is accepted under it.

A person's request to accept, reject or settle lapses when a new [timeline](#overrides-and-timelines) begins, since it may have been refused in what was given up.

A settlement's request has an ID of its own, and the decision that applies it has the client's. So one that loses leaves its ID free, and one whose ID another edit has taken is rejected.

The decider learns which edits those can be from the votes for the request, with no [probe](#freshness) ([why](request-as-probe.md)). An acknowledged edit had two votes, so the decider or any other site cast one.
It takes another site's vote that covers the request, and waits until it has applied all that this vote covers, all that either knows to be committed, and what it had itself voted for in the third site's log when the request arrived.
It does the same, once, for all the requests from before its term or in a snapshot. So a decision takes one round trip from another site, and two from the decider's own.

A **term** is the time for which one site decides. It begins with each view, or with the decider's entry that appoints another member. A site asks for that when the third site is much nearer to it than the decider,
so the role comes to rest at the site between the other two. It never asks for a site that is unsteady or has 1.2 s of arrears, and asks to replace a decider that is or has. A site is appointed only once it has voted for all of its own entries that the decider has applied. A view keeps its decider if that is a member, and otherwise takes the first member.
But a site whose client has waited a second for a decision logs a **claim**, and then takes the role from a decider that stays in the next view.

An import of a Word file is a decision too, as is the naming of a version: only the decider logs one. A site that has one to log asks to be appointed, and a decider that is absent is left out of the view, as for any request.

Decisions never contradict each other. A decider writes nothing in a view before it has applied the view's start, since decisions are never speculative, and an appointment follows its maker's decisions in one log.
So it has applied every decision of an earlier term that will ever be committed. Its own may still be in flight, and until they are merged it puts off any request about the same suggestion or conflict, or about words that they change.

### Settings

A **setting** is a value that is replaced as a whole: a document's title, budget or legal hold, or the pool's limit or the retention of history, which shard 0 keeps. Each has a **tag**, its ETag. An erasure is decided as a change of the legal hold is.

1. A change names the tag that it replaces, and has an ID. A site that has applied that ID gives the first answer again.
2. A site that finds another tag refuses the change, once it is [fresh](#freshness).
3. Otherwise it asks to be appointed. As the decider, and with no other decision about that document's settings in flight, it compares the tags again and logs the change. A title's entry is an edit. A budget's or a limit's carries its op on the pool.
4. The new tag is a hash of the ID and the value. An ID is applied once, so no tag comes back.

The decider knows every change that will ever precede its own, so the changes of a setting form one chain, and any two sites can add to it. A late copy is either a retry or names a tag that is gone.
A refusal that would not repeat itself, such as an erasure's under a hold, is logged too. A budget is answered once every member has adopted it.
To add a setting, give it a kind in [`core/setting`](../../internal/core/setting/setting.go) and a route ([the options](settings.md)).

## Freshness

A replica proves that it is up to date with a probe, and with no clock but its own. An entry that was committed before the probe left had two votes, so the prober or the probed site cast one of them.
Once the prober has applied all that either had voted for, it has every such entry. Fresh reads wait for that, and so do the refusals that news could overturn, such as 404 and 409.

The staleness that a read reports is about acknowledged entries, which are fewer. A site acknowledges another site's entry, to a retry, only once a second site knows that it is committed.
So for the two probing sites' logs it is enough to apply what either knows to be committed. Entries that are stuck behind a conflict then make nobody stale ([more](staying-fresh.md)).
A decision is the exception: any site acknowledges it as soon as it has applied it. So each site's answer to a probe says where its last decision lies, and the prober must apply what was voted for up to there. A handoff passes that place on.

### Sleep

A replica **sleeps** while all three sites work in one view, are Up, and have applied the same entries, and it has no request, hold or transfer under way.
An answer that repeats a site's last one then needs no step. It still proves freshness, since the sleeper has applied all that either has voted for, and casts no vote.
Any input wakes it, as does an answer that differs, a site that is no longer Up, or tokens or a new day in the pool. It also takes a step every 0.9 s. The other sites cannot tell that it sleeps ([why](sleeping-shards.md)).

### Passing requests on

A node may have [another site answer](../../docs/node-groups.md#serving-through-another-site) in the place of its own. Four rules keep its reads from going backwards, and from lacking an edit that it has acknowledged. [`model/passing`](../../internal/check/model/passing/passing.go) checks them.
A **barrier** at some moment makes a replica wait until it has applied all that was committed by then, as for a fresh read.

1. The other site answers behind a barrier at the moment when the question left.
2. Before the node gives the answer to its client, it records the present moment as the document's **read time**, and has the shard's host at its own site do so too.
3. That host answers behind a barrier at the asker's read time, and at its own. Those times are then cleared.
4. A site that is cut off can meet no barrier. So the other site also says how far it had come, and it is then enough that the host has applied as much: of the document for a text, and of the shard for all else. That clears no read time.

An edit or a watcher names its version, so it waits for no barrier, though its answer sets a read time. A request that has come from another site is never passed on again.
A host that is late is not told. So one that finds that it has stalled for 150 ms answers no read until it has asked its neighbours, and sets a read time on each whole shard that they passed on meanwhile.
The rules thus hold for all the nodes of a site together, except that a host which cannot reach the node that passed a request on may lack that answer for other nodes' clients.

A forwarded edit, reservation or hold for a model call has a **lease**. Its host logs it only while that runs, and the node that sent it gives its client no 503 until it has ended. So it is never logged after that client's retry.
The lease lasts for 0.7 s from the host's last ping, which the request names. A host that needs longer asks the sender, which renews it for the rest of the call.

A replica that has a text from before its snapshot is passed over too, if the new text fills more than a chunk. It must serve reads if it is cut off again, so its node [keeps the newest words](passing-on.md). A watch then sets no read time. After such a cut, watches, searches and lists give the earlier text, marked stale, though a plain read has given a later one. They get 503 once the site has passed on a change.

## Forgetting

An entry is **stable** once every member has logged something after applying it. No entry still to come is concurrent with it, so no further copy of it can appear.
It may then leave the log, and its **dedup record** (ID, content hash, charge and, for a title, the version that it made) is final and goes to the archive.
Each site [thins its own archive](expiry.md). It forgets a content only when the watermark has passed the edit, so no site could admit a retry.

Each member also declares in its log that it will admit no base older than some version. Below all those declarations lies the **watermark**, behind which deleted text is purged.

## Documents and snapshots

Applying an edit needs no text. It counts the edit in its document's **record**, and adds it to that document's **history**. The edit is **merged** into the text when some client wants that, and only that document's requests wait.
So a replica votes, changes views and takes checkpoints on its log alone ([why](documents-apart.md)). A document whose merging lags reports its own, older freshness.

On disk a text is a **manifest** of immutable, hashed **chunks**: an **image**, and the segments of history beyond it. A large edit's patches are a chunk too, its **payload**.
That is sent ahead of its entry, and a replica takes the entry into its log only once the payload is on its disk. So a vote covers both.

A **checkpoint** is the records and the rest of the applied state. A **snapshot** is a donor's checkpoint, and its log beyond the stable entries. It holds no chunks, so it leaves a **gap** in each document that it changes.
The receiver pulls what it lacks: the texts that clients are waiting for, then the other texts, then the history and the ledger. The donor's link sends them in that order, behind entries and snapshots, and [only as fast as the line has room](paced-copies.md). Among texts, the most edited of the whole node has most of the link, and is loaded first. Meanwhile it asks another site about any old ID that it needs.
A node keeps about 6 MB of logs for a site that is away, so after a long absence most shards need a snapshot.

A small message is lost with its connection, and a large one is not. So a request for a snapshot or for chunks is repeated as soon as its link is replaced, and the donor ignores that if a large answer is on its way.
A new attempt is made when nothing large has come from the donor for 1.4 s. A donor that is heard and still sends nothing is passed over for the other site. So is one that has been Down for 0.7 s.

An install gives up the replica's own log, so four rules keep every committed edit, and its history, on two sites ([the model, and the options](chunks.md)).
Each site reports as **recoverable** the entries that its log or its checkpoint knows to be committed, or none while it lacks a text.

1. A snapshot is installed before its texts have come only if the third site can recover all that the snapshot's log leaves out, and has no gap.
   Otherwise the texts and the skipped history are copied first. A blank disk gives up nothing, so it never waits for history, nor minds the third site's gaps.
2. A replica that has a gap trims only the entries that both other sites can recover. One that lacks a text sends no snapshot.
3. A gap is filled from the donor, or else from any site whose copy of that document includes it.
4. A gap in a history closes only after a pass over the history of a site that had no gap from the first page to the last.
   If two disks were lost there may be no such site. So an active replica also stops once it has passed over one site, the other, and the first again on the same disk: it then has all that is left.

A replica takes a checkpoint before it installs a snapshot, so it keeps the texts that were only in its log.

If the other two disks are lost while it has gaps, nothing can fill them, and an override gives up two more things ([why](../bugs/0.2/override-new-1.md)):

- **A text** that is not on its disk, if every site that is left needs a snapshot from here. The gap stays, marked as given up: no rule above counts it, and snapshots carry the mark.
  The document takes no edits. A site whose history leads to the version before the gap serves that, as stale. Nothing is deleted, and each site goes on asking for the text.
- **The dedup records** from before the override that no member has, once all work in one view. From then on, an unknown ID may be a retry if its base is older than that timeline, so it is never applied.
  It is a duplicate if the document's history has that very edit, and otherwise gets 410. In a document from before then, the history likewise gives the verdict on a suggestion that is not open.
  The retry of a reply or a revert is known by the text and the history. A revert that would suggest something gets 410 if the history has a hole since its time, and any without a `base` if it has one at all ([override-new-2](../bugs/0.2/override-new-2.md#the-history-has-the-ids)).
  An install keeps the replica's own records that were not yet archived, as spares, and those are not given up.

### Partial snapshots

A blank disk does not wait for the records of a shard that has 256 documents or more ([why](partial-snapshots.md)). Its snapshot is **partial**: it has only the 32 busiest.
The replica then votes and serves, and **lists** the other records a page at a time, no faster than it copies their texts. Until that ends it counts as lacking a text.
Rule 1 above still holds, so if the third site cannot recover the entries, the replica asks for a whole snapshot.

1. No entry is applied to a name, and no request about it is answered, until another site has said whether it has a record, a tombstone or nothing under that name and its owner's. Both sites are asked as soon as an entry or a request names it.
2. A site answers only from a checkpoint that is on the same timeline, is no older than the snapshot, and has every record.
3. Its record may be **ahead**: it holds entries that the asker has not applied. It is taken only once those are known to be committed, and never replaces another.
4. Applying such an entry records its ID and its charge, and leaves the document alone. Requests wait until the record is no longer ahead.

A stale disk gets the records that have changed since its checkpoint, which the donor finds by [its index](#the-index-of-changes). If 1,024 or more are of documents that the disk has never had, the snapshot leaves those out, and they are listed in the same way ([why](stale-returns.md)).
A record says which entries made its document. The snapshot is installed only if the replica has still applied none of those, so every record on the disk is right as of the snapshot.

A list of documents waits for the listing's end. If the other two disks are lost first, an override gives up the documents that are not yet listed, and most of them are then 404.

## The index of changes

There is no log of events. A record keeps a **position** for each kind of change, and for each name that has been mentioned: the number of the latest such entry in each log.
A follower's **place** in a shard is a timeline and a point in each log, and a cursor is 64 places. **A document's kind is reported if its position is beyond the place** ([why](events.md)).

- Positions follow from the entries' bytes, so they are the same at every site. Records and tombstones carry them through snapshots and listings. A replica that is still listing reports nothing.
- A checkpoint moves each changed record's rows in a table from positions to names. A page reads either those rows, up to the checkpoint, or the records that are still to be saved. A position only moves forwards, and so onto a later page.
- A tombstone has the position of the erasure's own entry, even at a site that erased sooner.
- A place on an earlier timeline gets `reset`, and goes on from no later than the fork. One on an unknown timeline gets `reset` once the replica is fresh, and goes on from the present.

## Erasing

An erasure is one entry, which the [decider](#settings) logs. Applying it replaces the document and its companions, such as named versions, with a **tombstone**. It wins against every concurrent edit: of one that is applied after it, only the ID and the charge count.
A snapshot carries tombstones as it does records. An erasure is answered two seconds after its commit, and a site logs an edit or a hold only once it has all that was acknowledged two seconds before that arrived.

The log cannot be trimmed at once, since only stable entries may leave it. So a replica **redacts** the document's edits where they lie, in memory and on disk: each keeps its place, its causes, its ID and its charge, and loses its words.
It redacts later ones as they join its log. That is the one exception to invariant 1, and it is safe to pass such an entry on, for this reason:

- Only a replica that knows of a committed erasure redacts, so a redacted entry is proof of one. **Whoever applies a redacted edit erases the document there and then.** No text is ever shown with that edit left out.
- A donor that is asked for a chunk of an erased document says so, and an asker on the same timeline erases it too. Otherwise a large edit whose payload is gone would hold up the log in front of the erasure's own entry.
  Until it next installs a view, that disk enters no timeline that began without it, which may have undone the erasure. If nothing else keeps it out, its node erases that copy and fetches it again.

The next checkpoint deletes the document's keys, rewrites the log, and has the store **scrub** those keys and the shard's small tables: flush, empty the old write-ahead logs, and compact. That is repeated once the jobs that began before the erasure have ended, and after a restart if it was not finished.

A **legal hold** is a [setting](#settings), and an erasure names its tag. The decider logs no erasure of a document that is held, so **no erasure takes effect after a hold has been acknowledged**.

## Invariants, and why they hold

They hold with at most one bad disk, and no override.

1. **In one view, a place in a log has one content.** Only one incarnation of a site installs a view, since the proposal names it. Only that one appends to the site's log there, and it never rewrites an entry.
   Entries travel with their view's ballot. So replicas in one view hold prefixes of the same logs, and a vector of three numbers describes any of them.
2. **Everyone who installs a ballot installs the same view.** The ballot names the participants, each promises once, and the view is a function of all their promises.
3. **Every quorum knows of every commit.** A commit has the votes of two sites, and a quorum shares a site with them. The question is whether that site remembers.
   - In a view of three, both voting sites take part, and at most one has a bad disk.
   - In a view of two recovered incarnations, each has forgotten nothing since it installed a view, and that view's start held its site's earlier votes.
     No later incarnation has voted behind its back: that would have had to register with both other sites, so the partner would know, and rule 4 would stop this one.
   - In a view of the two voters, the pledges mean that both took part in every view since, or that one of them knows of a later set of voters. One has recovered, and so remembers.
4. **A committed entry is in the start of every later view.** This is the argument of Paxos. By 3, some participant voted for it and remembers. It voted before it promised, or else under an exception that another promise covers.
   If its view is the highest among the promises, the longest logs include the entry. If a higher view is there, that view's start included it, by induction.
5. **Nothing that was shown can vanish, and what was acknowledged is on two disks.** Only committed entries are applied, a vote follows a sync, and 4 keeps them.
6. **No entry is applied before its causes.** It records what its site had applied. That was committed, so every replica will have it.
7. **The pool is never overspent.** A site debits its own quota as it logs an entry, and uses another's tokens only once the transfer is committed. A new view splits what is left after its start, which by 4 holds every charge that counts.
   An entry that is cut takes its charge with it. One that becomes a no-op leaves its hold standing, so a site uses what a charge frees only once that is applied. If a restore or an override loses a transfer that another shard has taken, that shard puts the tokens back. On a new timeline nothing is spent until every shard has done so ([`pool/timeline.go`](../../internal/core/pool/timeline.go)). [`pool/book.go`](../../internal/core/pool/book.go) has the law of conservation.
8. **An ID keeps one content, unless two sites are lost during the race.** No site votes for two, and any two sites that have kept running know of every commit, or that it can only be of the first copy.
9. **Any two sites can rebuild every text and its history.** By the first of the rules for snapshots, at most one site with a good disk has gaps at a time. By the second, that site has every entry that either other could need.

The code checks what it can while it runs, and panics rather than cut, replace or trim the wrong entry, apply an uncommitted one, go back a view, or install a view whose start it lacks.
A replica that is offered a view without its committed entries stops with an error.

`make model` searches a model of these rules, and shows a counterexample for each rule that it weakens. `make sim` runs the real code under seeded faults, `make mutants` takes one rule at a time out of it,
and `make liveness` checks the time limits, on which [proposing](#when-to-propose-and-with-whom) is judged.

## Turning a format on

1. At an operator's command, one node asks every node that any of them knows of whether it reads the format. It turns the format on only if all say so.
   A node that started blank and has founded a shard needs no command, if every node that it has heard reads the newest format.
2. A node stamps its store with a format before it writes or sends anything in it. A build does not open a store whose stamp it does not know.
3. Every message is labelled with its sender's format. The receiver turns that on before it reads the message, or stops if its build cannot.
4. A replica neither logs nor votes for an entry whose format is off at its node.

A label counts only if the receiver was asked about that format or is founding the cluster, or if it is on a pong of its own cluster. Any other message with a newer label, except a ping, is dropped, so another cluster's disk turns nothing on.
A node that goes back to an older build between its answer and the decision is like one that does so afterwards: it stops. `internal/check/model/formats` shows that each of the first three rules is needed.

## Where the code is

Each package under `internal/core` hides its state, has no clock, socket or goroutine, and is tested alone.

| package | owns |
| --- | --- |
| [`shardlog`](../../internal/core/shardlog) | the three logs, entries that wait to join them, what is on disk, the votes and the commit rule |
| [`view`](../../internal/core/view) | hard state, the rules of view changes, the right to write and vote, ID conflicts, retirement, handoff and resuming on a seal |
| [`health`](../../internal/core/health) | the grades |
| [`peers`](../../internal/core/peers) | what each other site last said of its progress |
| [`replication`](../../internal/core/replication) | pushing, relaying, batching and fetching |
| [`precedence`](../../internal/core/precedence) | stamps and bounds, for all of a node's replicas |
| [`freshness`](../../internal/core/freshness) | what the probes have proved |
| [`entry`](../../internal/core/entry), [`state`](../../internal/core/state) | what a log holds, and what applying it adds up to |
| [`service`](../../internal/core/service) | clients' requests: admitting edits, reading, and waiting |
| [`document`](../../internal/core/document) | records, history, loading and merging, the watermark, and the node's memory and time for those |
| [`review`](../../internal/core/review), [`decider`](../../internal/core/decider) | suggestions and comments as pins; who decides, and what is in flight |
| [`setting`](../../internal/core/setting) | the kinds of setting, and the last change of each |
| [`history`](../../internal/core/history) | the index of who changed what, and the expiry of old history |
| [`dedup`](../../internal/core/dedup) | dedup records, the archive, and the ledger with its sums |
| [`checkpoint`](../../internal/core/checkpoint) | checkpoints, and both ends of a snapshot and of a listing |
| [`erasure`](../../internal/core/erasure) | redacting the logs, and knowing when an erasure is finished |
| [`chunk`](../../internal/core/chunk), [`transfer`](../../internal/core/transfer) | keeping chunks, and copying them between sites |

The replica calls them in a fixed order in each cycle (`advance`, in `replica.go`), and returns what its node is to write and send.

## Glossary

| word | meaning |
| --- | --- |
| active | has installed the current view, and promised nothing since |
| arbiter | the one site that can vote for either of two rival copies of an ID |
| arrears | how much more time a site has lately lost than it has worked |
| attester | a node that has saved the very placement table on which a takeover rests |
| back | to record on disk that one votes for an entry, or counts it |
| ballot | orders view changes, and names a view |
| bound, stamp | a site's promise about the stamps of its later entries; an entry's place among its rivals, at one arbiter |
| caught up, behind | has, or has not, synced and applied what its peers had committed 1.2 s ago |
| chunk, manifest | an immutable piece of one document; the list of those from which its text is loaded |
| cluster ID | drawn when a shard is founded; keeps another cluster's disks out |
| committed | voted for by two sites in one view and counted, or in the start of an open view |
| conflict | a place in a text where [two authors' edits met unseen](../../docs/review.md#conflicts). An *ID conflict* is two contents under one ID. |
| cycle | one pass of a node's loop, with one commit and one burst of messages. A busy node runs several at once, each over other shards |
| debt | an owed hold: tokens set aside for a model call, which can only become a charge |
| early decision | one that a release before 0.3 logged right behind its request, before that was committed |
| decider, term | the member that decides a shard's suggestions; the time for which it does |
| dedup record | what is remembered of an edit so that a retry is recognised |
| enter, install | to take over a view's logs; to do so as a participant, which gives the right to vote |
| entry | one step of one site's log: an edit with its charge, or a move of tokens, say |
| fence | to stop an incarnation that has been replaced |
| fork | where a history left an earlier timeline |
| gap | what a snapshot skipped of a document, and this disk still lacks |
| hard state | what a replica must sync before it tells anyone |
| image | a document's text with all its usable versions, encoded |
| incarnation | one run of one replica |
| late vote | a vote that only repeats the third site's |
| learner, successor | a replica that copies a shard; the learner that takes over in a handoff |
| lease | the time in which a forwarded request may be logged |
| legal hold | keeps a document from being erased, and its history from expiring |
| listing | copying the records that a partial snapshot left out |
| member | a site that takes part in a view |
| no-op | what remains of an edit that lost an ID conflict, or of its early decision |
| open | installed by two sites |
| origin | the image with which a history begins, once its older part has expired |
| overrun | what a provider billed beyond a call's debt and all headroom |
| payload | the chunk that holds a large edit's patches |
| pin | an element of a text that has no width, on which suggestions and comments hang |
| pipeline | the decisions about one document that the decider has made, and its text does not show yet |
| pledge, voters | the two steps of retiring a site |
| read time | when another site last answered in this one's place; later reads here wait for all that was committed by then |
| receipt | a debt's ID, signed, which an edit gives as its reservation |
| recovered | has installed a view since it was registered |
| redacted | of an edit in the log: without its words, because its document is erased |
| registration | says which incarnation speaks for a site |
| scrub | to take deleted values out of the store's files |
| seal, resume | what a process leaves in its machine's memory, to prove that its disk is current; to carry on its incarnation with that |
| setting, tag | a value that is replaced as a whole, such as a title; the name of one version of it |
| settle | to close a conflict by choosing its words; or, of a hold or a debt, to end it with the edit that it pays for |
| sleep | to take the answers to probes without a step, for as long as they bring no news |
| speculative entry | written for a view that is not yet installed |
| stable | applied by every member, as their own entries show |
| start | the length of each log when a view began |
| timeline | a stretch of history that was never wound back |
| tombstone | all that is left of an erased document: its name |
| view | two or three members, and the logs that they start from |
| vote | a site's word that it has synced a prefix of each log |
| watermark | the version below which deleted text may be purged |
| welcome | worth waiting for in a view change |
| witness | a site whose votes a replica may still act on |
| zombie | a process that still runs after it has been replaced |
