# A disk from a forgotten history comes back

Status: fixed.

An independent check of [left-seal-1](left-seal-1.md) drew its steps at random in the simulator. The first two stay: A moves to a second machine beside a retired C, and goes back as B loses its disk.
Then come three to eight rounds of cuts, crashes, reboots and moves between the two machines, with each clock right, an hour fast or an hour slow. The project's own runs do not get there, since they allow one bad disk at a time.

With true or slow clocks nothing failed. With the second machine an hour fast, three things did. A fourth came from fresh seeds of the usual runs.

## 1. A pair formed from the disk that was given up

C is retired again. A returns on the second machine, and proposes a view to B before B has heard it. B promises, which ends its view, and can never enter the new one. All three then waited, also after the heal. That was 2 of 400 runs, and no client got a wrong answer.

`outvoted` needs both other sites, since it leads to a disk being set aside. To hold back a proposal one is enough, so the proposer now asks the same of its partner alone: `isOutvotedByPartner`. It then showed in none of 1,200 runs.

## 2. Acknowledged edits were lost where no timeline had begun

The return to the first machine begins no timeline if a site runs 0.3, or if A's first process was only paused. The second machine then resumes with the highest ballot, and forms a view with C, which alone has the edits since B was retired.
B follows that view, C stops as abandoned, and its node sets its disk aside. In 1 of 300 runs with the timeline turned off, a read then lacked two acknowledged edits. With a paused process we saw the view form, but not the wrong read.

A view learns the voters of all those before it. So one that has the higher ballot and the older voters does not descend from the other, and `hasBranched` refuses to plan a view with both.
The model has no fast clocks beside two bad disks, so it cannot show the bug. We gave it the rule to see whether that ever refuses a sound view:

| whose voters count | in the model |
| --- | --- |
| any disk's, if they are no later than its view | Stuck at walk 7,710. A promise passes on the voters of a view change that failed. |
| a disk's that has promised nothing since its view | Stuck at walk 11,216. A learner takes its partner's. |
| **an active replica's** | Never refused, in 200,000 walks of each of six kinds, and 1.6 million states after the return. |

That copy of the rule is not kept in the model, where it would never act. Nor did the rule act in some 900 fresh runs of the simulator.

That rule was too narrow, and [part 5](#5-no-site-that-knows-the-true-view-is-active) has replaced it.

## 3. Waits

The second machine stops only once B and C are both active, and they may need it for that. This is `fast-disk-1`: 23 of 1,200 runs. It is about a quarter of those with a fast clock where no timeline began, and a third where a process may live on.
We did not let it stop sooner. Two sites that are not active may be a zombie and an old disk, and to wait is then right.

## 4. "Abandoned" with no override

[The format's check](../../decisions/format-13.md) met this in 2 of 2,500 runs. In both, a site began a timeline on another disk than its last, and that last disk then came back.
It held one entry of its own site's that no other site had got, so that was never acknowledged. But a disk does not record its last commits, and the other two may have been on old copies, so it stops by design.
Both runs pass the whole audit once the disk is set aside, as a node does. On real processes the node did so and became ready, with every acknowledged edit. Seed 52000066 is a third such run, and passes the audit too. The false warning is `set-aside-1`.

The random runs failed on that about once in a thousand, which kept `make mutants` red. We traced two such runs, and they were of two kinds.

### A disk that cannot know

In `TestSeeds` 125000000159, a replaced process held one entry of its own that the new timeline lacked. Take two runs in which A logs x, all three crash, and A starts on an empty disk.
In the first, x reaches nobody. In the second, B votes for it, A acknowledges it and crashes before it has recorded the commit, and B starts on a copy from before x.
`TestADiskCannotTellWhetherItsLastEditWasAcknowledged` plays both, and finds all three disks the same, byte for byte. So A's own disk does the same in both when it returns, and in the second it has the only copy of x. It must be kept: `set-aside-1` is a limit.
To sync each commit before its answer would cost every edit a second sync, and B could still have shown x.

So the test was wrong. The random runs now refill such a disk, as a node does, and go on to the whole audit. The oracle allows that by what truly happened (`sim/set_aside.go`), and only if all of this holds:

- The process has installed no view, and its disk is one that its site had left.
- Another site is on another timeline, which lacks something that the disk holds.
- That timeline has kept all that anybody took for committed on the last of the disk's that opened.
- No view on the disk's own timeline has judged its entries, and it took no part in beginning the new one.
- Another site has restarted since the disk's view was first promised, and so might be on an old copy.

The same test shows that the second run still fails at the stop. An independent check found that our first form of this excused two needless stops, and a loss behind a view that never opened: `TestTheRandomRunsExcuseNoNeedlessStopAndNoLoss`.
The check at a view's start would not do for this: it counts the view's own first entries, and so overlooks one lost entry in each log.

### A disk that can

In `TestSettingsKeepTheirOrder` 126, C alone installed a view that began a timeline. The same processes of A and B then began another with a second disk at C. The first disk held only its view's first entries.
A and B are still registered since that view, in a history that does not descend from it. Only those incarnations could have installed it, so it never opened. The disk now sees that (`wasPassedBy`), and needs only what its view began with to have been kept. No message or format changes.

| option | |
| --- | --- |
| Disregard a view's first entries, which hold no edit | Rejected by reading. They also keep a restarted site of an idle shard on its timeline. Without them it could follow a drill's disk with a higher ballot, and the two would outvote the third. |
| Have views list the ballots that their members skipped | It would outlast a restart of A or B. But it is a new field, to spare a warning in a rare case. |
| **Both other sites' registrations** | Chosen. Once either has been registered anew, the disk stops as before. |

The model, with [each view's lineage added](given-up-disks-model.patch), searched 16.7 million states after such a view, with up to three bad disks, two replaced processes, or seals that were left behind. The proof was given 8,965 times, and no such view opened.
One does if a single site's word is enough, if any registration is, or if any process may give it. That copy is not kept in the model, since the lineage makes every state larger. The model has no overrides.
So we drew 1,500 runs in the simulator around such a view, with overrides, retirements, old disks, reboots and wrong clocks. All pass the audit, with the rule and without. The disk is set aside in 637, and without the rule in all.

Seed 341100361, which fails at 624dc21e too, was the same disk behind trimmed logs. It fetched no entries, so nobody sent it the later view. It refused 160 snapshots in 30 s, and never stopped or became ready. It now takes note of a snapshot's view as it refuses that.

## 5. No site that knows the true view is active

We had left this as a loss by reading only. It was real. We staged the return of the second machine in 180 ways: with and without a timeline, and with B and C each running, restarted or blank.
Then we drew 600 runs with two to six further faults. In each, an edit x is acknowledged after the first return, and one site that has x keeps its disk.

| | 5579637a | now |
| --- | --- | --- |
| of 180 stagings, lost x or gave a stale fresh read | 15 | 0 |
| of 600 drawn runs | 99 | 0 |
| of all 780, B or C stopped as "given up" | 265 | 0 |

There were three ways to a wrong answer.

- **A blank B copies the second machine's view.** C can never enter that, but promised before it had seen it. A and B then opened a view without x. That happened even with C active, and a timeline begun.
- **A's paused first process takes a blank B back while C is still retired.** Both histories then have the same voters and the same timeline. B entered the other's view as soon as its logs were the longer, and all three went on without x.
- **With true clocks**, the second machine entered the true view in the same way. It kept its own edits in the places of others.

### The rule

Every view needs the promises of both voters. So if one of them promised two ballots in a row, its history has no view in between. Views record such **leaps**, and a replica never enters a view that has leapt over its own.
A replica that may be from another history must enter before it is invited, since only it can tell. It no longer stops on the word of a blank disk, or for a view that may itself be the forgotten one.

The two histories are mirror images, so no site chooses between them: writes wait, which is `fast-disk-1`. The fields are optional, and need no format. A view gains a leap only in a view change beside a retired site.

| option | |
| --- | --- |
| Each view records its voters' ballot, so that a restarted replica can tell too | Misses the second way, where the voters are the same. |
| Each view lists its ancestors | A view that never opened is rightly bypassed, and a restarted disk cannot always tell whether its own had opened. |
| Only the leap from the participants' last promise | Loses x in the model if the second machine's first view change fails: `OnlyTheLastLeap`. |
| Leaps only in views of two | Misses the third way. |
| Every participant must first enter the newest view | Changed the course of two scenarios with no bad disk. So only a doubtful one must. |
| **Leaps, and doubtful participants enter first** | Chosen. |

The model now has fast clocks beside two bad disks, and leaps. `TestASiteReturnsToAMachineWithAFastClock` searches 52,239 states, and loses an edit without any one of the rule's three parts.
Its walks with one bad disk check that the rule never acts. It still has no timelines, and no paused process beside two bad disks, so the rest is checked by the simulator alone.

An independent check found that an override needs no promise of the voter that it leaves out. When that voter returned, its leap covered the override's view, and no site could enter the next: 120 of 180 stagings stuck for ever. The model has no overrides. A leap now ends with its era (`override-of-a-voter-that-returns`). One of 500 drawn overrides then stuck in another way: only one site had installed the override, and its partner paired with the third. So after an override a voter leaps only from a view that has opened (`override-that-only-one-site-installs`).

### What is left

- A view that an earlier build made has no leaps. Only the lengths of the logs, or a timeline, then keep a replica out. The same holds once 256 later leaps of the clock have displaced the one that matters.
- A paused process that comes back beside a blank disk is two bad disks. The second machine's own edits are lost, as in known-22. No timeline begins, so the name of such a version can come to stand for another text.

## Wrong guesses

Our first stand-in for the node wiped every disk that stopped as abandoned, and so lost edits in three more runs. A real node waits until the other two share a timeline.

## Tests

The scenarios `timeline-given-up-beside-one-site`, `fast-clock-outranks-a-running-site` and `timeline-given-up-behind-a-snapshot` each fail without their fix, and have a mutant. So do the three scenarios `forgotten-view-*`. So does `view-that-both-others-pass-by`. `timeline-begun-without-a-disk` shows that part 4 loses nothing.
Since part 5, the rule of part 1 matters only in an override: `timeline-given-up-is-overridden`.
