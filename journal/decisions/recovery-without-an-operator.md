# Recovery without an operator

Status: stands.

Two pairs of ordinary faults stopped writes until an operator stepped in. We found both by testing 0.1 from outside.

1. A node in a group dies, and a second later a node at another site crashes and restarts. The shards that they share take no edits, although every site has a running node.
2. A site is down, and within five minutes a survivor crashes and restarts. Nothing takes edits.

They have one cause. Call the missing site A, the restarted one B, and the one that kept running C. A and B may have acknowledged an edit that C
has not received. B cannot tell its good disk from an old copy, so until A is back nobody can say that the edit is still there.

## What the model ruled out

We rewrote the design's model as `internal/check/model`. Before we extended it, it counted exactly the same states as the original in the four searches that we
compared (from 1,051,254 to 17,873,385). We then added *failover*: a neighbour gives up a silent node's disk and starts a blank replica.

The obvious cure for the first fault was a view change of all three sites, with a blank replica on A's neighbour, provided that B's disk has all that C has.
The model loses an edit that way in five steps: B is backed up; B writes an entry; A witnesses it; B restarts on the backup; A fails over.
C sees exactly what it would see after a plain crash. The simulator's scenario `dead-node-and-crash-at-once` tells the same story with the real code.

So the only proof that C can have is a promise, made by B before it crashed, to acknowledge nothing without C. That is the pledge of a retirement.
**The question is therefore only how soon to retire.**

## A process that has ended is retired at once

Retiring A has one price: if A comes back *without having restarted*, and one of the others is lost first, A cannot pair with the survivor.
A restarted A cannot do that anyway. So retiring a process that has ended costs nothing, and what we need is evidence that it has ended.

| evidence | verdict |
| --- | --- |
| The node is silent, and its neighbour answers | It may be paused or cut off for two seconds, and be needed as a partner just afterwards. The checker demands progress then, and rightly. |
| Its peer connections are reset or refused | A proxy between sites does the same in a partition. |
| **Its neighbour is refused at its client port** | Chosen. That port is not behind the proxies between sites, and a paused process still accepts. |

The first two were reasoned about, not built. The neighbour tells the other sites which process has ended, and they believe it only if their own link to that process is down too.
A false report costs time only: the simulator draws such reports in the seeds from 250,000,000,000.

We killed one node of a cluster with two a site on the standard links, under load, and then killed and restarted a node of another site. Each of the three sites lost the node in turn.

| gap between the faults | 0.1 | now |
| --- | --- | --- |
| 1 s | 3 of 3 were stuck | 6 of 6 recovered; the restarted node was ready in under 1 s, and the longest edit took 1.9 s |
| 0.75 s | | 3 of 3 |
| 0.5 s | | 2 of 3; the third waits, as it must |

## A dead node's shards do not wait for a retired site

If the crash comes first, B is retired and then A's node dies. C alone then holds everything, so its word is enough for A's failover.
Our first version simply started a blank replica. The model found two ways in which that loses an edit, and neither had occurred to us:

- The retired site comes back on a backup from a time when *it* and A were the two voters, and pairs with the blank replica.
  So the new replica first writes down C's voters, as a learner, and takes over only then (`failover-beside-an-old-retirement`).
- With only the voters written down, the blank replica pairs with a zombie that C had replaced. So it writes down the membership too.

If the retired site's disk is blank as well, the two voters form a view first. That fails, and waits for an override, if C has just promised a view of all three.
The model also loses an edit if two sites are being replaced at once while both predecessors run and are still listened to. That was already outside the assumptions.

## A silent site is retired after 15 s

`go test ./internal/check/sim -run RetirementDelays -v -double-faults 3000` takes one site away, and a second at a random moment during that outage.
Partitions and power losses last a log-normal time with a median of two minutes, up to 30; a crash lasts 1 to 10 s. These lengths are our guess, not field data.
The figures are mean seconds without writes, with 500 runs in each row. If faults are independent, a long outage is more likely to meet a second one, so it counts by its length.
If the first fault brings on the second, each run counts once.

| first fault | second | independent: 15 s | 60 s | 5 min | related: 15 s | 60 s | 5 min |
| --- | --- | --- | --- | --- | --- | --- | --- |
| partition | partition | 258 | 236 | 191 | 207 | 146 | 88 |
| partition | power loss | 310 | 323 | 426 | 239 | 180 | 156 |
| partition | crash | 23 | 59 | 285 | 20 | 43 | 126 |
| power loss | partition | 279 | 279 | 279 | 285 | 285 | 285 |
| power loss | power loss | 299 | 348 | 424 | 304 | 318 | 345 |
| power loss | crash | 12 | 63 | 295 | 15 | 42 | 105 |
| all | | **191** | 212 | 312 | 178 | **169** | 184 |

Five minutes is worst either way. 15 s is best for independent faults, and 5% behind 60 s for related ones. The totals count a partition of a whole site as no rarer
than the crash of a process; if crashes are half of the second faults instead of a third, the two tie for related faults (138 and 137), and beyond that 15 s wins. We kept 15 s.
The price is in the first row: a site that was cut off for over 15 s is no help if a second site is lost before it returns.

A site used to pledge when the timer ran out even if its partner was gone too. That retired nobody, and kept it from pairing with whichever site came back first.
With 15 s that would be common, so it now pledges only while its partner answers (`no-pledge-without-a-partner`).

## What still waits

A crash within 15 s of a site's falling silent; within about 0.75 s of a node's process ending; or, if a node in a group falls silent, before its shards have moved.
`status` names the node, and says how to end the wait.

One idea was not built. A counter in memory that outlives the process, but not the machine, would prove after a mere crash that the disk is current, and end most of these waits.
It would make a restarted process a continuation of the last one, as a [planned move](handover.md) does, and needs a model of its own.

## An override that never ended

An independent check paused one site under load, wiped the other two, and gave the override. In about half of the runs, and in 0.1 too, up to 30 of the 64 shards stayed down whatever the operator did.
The surviving disk held committed entries of one site whose causes, in another site's log, had never reached it. They could never be applied, so no replica ever counted as caught up, and none proposed a view.

We could have let such a replica propose, and had the override take back commits. But a commit is on disk, in every vote and in every report, and the logs refuse to cut one for good reason.
So a replica now counts an entry as committed only once it holds its causes too. It could not have applied it sooner, so nothing waits longer. And a view leaves out of its start any entry whose causes are not in it.
Our first version had each participant of an override promise only the entries whose causes it held itself. An independent reading showed that this lost an edit which one survivor held, when only the other held its cause (`override-two-survivors`).
The scenario `override-lost-cause` stalls without either half. The protocol's model has no causes, so it could not have found this.

## A restart that fenced itself for ever

One of about 300,000 simulated runs (seed 9000001403274) never recovered. A retired site, with a clock two days ahead, had promised a view change that nobody finished, and that registered an incarnation of C under a very high ballot.
Each later incarnation of C formed a view with its partner under a lower ballot, then saw that registration, and stopped as if it had been replaced. A proposal for two sites now outbids what the third shows.

## Why some waits must be

A store that trusts a disk after a reboot goes on in most of these cases, and loses acknowledged writes if that disk is an old copy. Three sites cannot do both:

| the wait | why it must be |
| --- | --- |
| A site reboots just after another is lost, or two lose power and one stays dark | The two may have acknowledged an edit that the third never got. A return on a copy from just before that edit looks exactly like a run without it. Only a place that hears of each edit before its acknowledgement could tell, and every edit would wait for that. |
| One site is retired, and a second is lost | Retiring lets C take back a rebooted A without hearing B. If A could also go on with B alone, it could then reboot on an old disk, and C would take it back without those edits. So one of the two cases must wait, unless a fourth place records which pair is at work. |
| A site reboots while one is retired, and a node of the third is silent | That node may have taken its shards over, and worked with the site that then rebooted on old disks. Nobody else would know. |
| Some shards wait after two sites have restarted, and all paid edits stop | A waiting shard may have taken tokens whose giving the others have forgotten. That leaves no record, so any of the tokens could be spent twice. |
