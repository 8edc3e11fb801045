# An upgrade of six nodes that did not settle, with ledgers that differed

Status: open. The wait is real, on starved cores. No lost edit, and no ledgers that differ, were seen.

## The lead
[Seen once](../0.3.1/README.md) on very crowded cores, and not explained. No script or log was kept.

## What we ran
Six nodes on the standard links, upgraded one at a time under the load of the rolling tests, with all six on one core. Then every node's ledger was compared, row by row.

| beside them on that core | upgrade | runs | result |
| --- | --- | --- | --- |
| another such cluster | 0.3.0 to 0.3.1 | 6 | settled, with equal ledgers |
| another, and at first a compiler | 0.3.1 to this build | 6 | 5 likewise. In one a site's shards were still on one node after a minute, and the run ended there |
| another, or 14 busy loops | 0.3.1 to itself, or to this build | 6 | settled, with a row for each acknowledged edit |
| one to three others, on a machine with 2.5 times more work than cores | 0.3.0 to 0.3.1 | 1 | settled 74 s after the load ended, with a row for each acknowledged edit |
| the same | 0.3.1 to this build | 4 | **did not settle** |

In the last three rows the operator went on to the next node after 20 s, full copy or not, which the guide forbids. Four more clusters could not even be founded in a minute.

## What did not settle
Two of the four were traced. They were given five cores, and 75 s later every paid edit still got 503, "the shards are checking the pool".

While starved, the two nodes of a site kept taking each other's shards, at several sites at once. That began timelines, so the pool was in doubt.
A few shards were left with "two or more sites are on empty or old disks", though no disk had been wiped. The check of the pool needs every shard, so it never ended.
A restart of all six on copies of those disks did not end it, and no node could give a fresh ledger. We did not try an override.

That looks like [one-wipe-waits](../0.3.1/one-wipe-waits.md), with a second failover in the place of the wipe.
It would also explain the lead. `verify` takes whatever ledgers it can read once 15 s have passed, and a site at which a shard waits may lack its last rows.

In the other two, a few of the 72 writers never finished, though the logs show healthy views. We did not record their answers.
The test's writers give up creating their documents after 30 s, and then send an empty base for ever, which may be all that it was.

## The stuck shards
An independent check started the kept disks with a build that prints each refusal. It printed seven, all from rule 10.
In each, one site was on a stand-in that had never installed a view, and another on a copy that was marked as old. In most, the newest view named other disks for both sites.
So two sites had each moved the shard to a node without its data, and neither gave it back.

## Whether 0.4 causes it
It does not seem to. That build also prints whenever one of [the two new rules](left-seal-1.md) changes an outcome. Three clusters shared one core, with 12 busy loops and then with 30.

| upgrade | runs | warnings of lost disks | copies set aside as given up | a new rule mattered | still waiting at the end |
| --- | --- | --- | --- | --- | --- |
| 0.3.1 to itself | 6 | 20 | 10 | | 0 |
| 0.3.1 to 0.4 | 6 | 14 | 10 | never | 0 |

The rules did not matter on the kept disks either. In both kept runs the first such warning came while some nodes still ran 0.3.1.

## The copies that are set aside
They are a precaution. When a shard moves, its old copy is erased once two sites have full copies from a later view.
If those are on another timeline, the reconciler's `discard` sets the copy aside instead, without looking at what it holds.
Starvation begins many timelines, since two sites often start a shard afresh together. No replica in these runs stopped as abandoned.

[An independent check](../../measurements/check-of-copies-set-aside.md) found all of 31,584 acknowledged edits and their charges, and no committed entry that only such a copy had.
Three of its six clusters stayed stuck until an override, one of them on 0.3.1 alone. So 0.4 did not bring the wait.

## What is not known
- Why the shards were not given back to the nodes that had their data.
- Whether the two new rules make the wait more or less likely.

## Wrong guess
We first took the pool's check itself for stuck, and built a program that logs the reports that it waits for. Three runs of that all settled. The kept disks gave the cause.
