# Saying what an override would cost

Status: stands.

## The problem

In several double faults writes wait for a person, [and must](../../docs/limits.md#when-writes-wait). `status` gave one warning for all of them: an override may lose edits.
In the commonest, where a retired site returns as a second is lost, it loses none. An operator who is warned every time either waits too long or stops reading.
Nor did anything say that one dark machine of nine had stopped every paid edit.

## The rule

Each surviving replica gets one **standing**: current, unproven, old or blank. `view.CostOfOverride` reads those.

| survivors | cost |
| --- | --- |
| one of two voters is current, and has promised no later view | none: every commit needed its vote |
| two are current, and one has the newest view | none: every commit has a vote of one of them |
| likewise, but some have restarted | none, unless one is on an old disk |
| otherwise | the edits that only the silent or bad disks had |

"Current" is narrower than having kept running, in three ways:

- A voter that has promised a view of three proves nothing alone. The other two may have installed it, and gone on.
- Every other node of its site must answer, and must have heard its whole site and the partner's since it started. A silent neighbour may have taken over with the lost site, and one that has restarted may have forgotten that it did.
- It must be a full copy. A vote is no text.

A replica that has resumed on a seal is only unproven, since the seal may lie on a machine that its site has left.

An override acts on every shard that waits, so `status` gives the worst of their costs. It is true of that moment, and an override takes a few seconds.

| rejected | why |
| --- | --- |
| Override by itself when it is free | It is free only if the lost site is gone for good. If that is merely cut off, it may vouch for the survivor's old disk later. |
| Alert on the existing gauge of waiting replicas, without its minute | Every view change would fire it. The new gauge needs 1.5 s of staleness, and no other site that takes the shard's requests. |

## How it was checked

`TestAnOverrideThatIsCalledFreeLosesNothing` loses a site for good under load, often just as another returns, restarts or goes back to an old disk. It overrides if the cost is none, or conditional with true disks.
In 200 seeds, 34 overrides were free by one voter, 12 by two sites, and 41 conditional. None lost anything. In 46 more the cost was higher, or a disk had gone back, and none was tried.

The sites have one node there. An independent check added node groups, in `TestAnOverrideOfNodeGroupsThatIsCalledFreeLosesNothing`, and **found the first rule about neighbours wrong**.
It asked only that they had heard their own site. But a neighbour takes over just when the host cannot hear it. If it then lost its disk, and the partner was lost too, the old host called an override free that gave up their edits.
The node that was asked also left itself out of the neighbours.
