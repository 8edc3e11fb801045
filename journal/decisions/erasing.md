# Erasing a document

Status: stands.

## The problem

A misfiled privileged document could never be removed. The contract now asks that none of its text is left in a site's files within 5 minutes of that site's hearing of it, even with another site away.
Deleting the document's keys does not come near that. Its words are also in the shard's log, between other documents' edits, and Pebble keeps deleted values. The store's test shows that after a deletion they are still in both tables and write-ahead logs.

The rules are in [the protocol](protocol-in-full.md#erasing). The options below were compared on paper, and only the chosen ones were built.

## The log

| option | |
| --- | --- |
| Trim the log past the erasure | Only stable entries may go. With one site away that waits for a view change. A site that is cut off just after it has heard would keep the text until the links heal. |
| A key for each document, which erasing destroys | Every edit would pay for encryption, and the key itself would need all the scrubbing below. |
| **Redact the edits where they lie** | Chosen. It needs no other site, and a shard that has never erased anything pays for one test of a flag. |

A redacted edit can be fetched by a site that has not reached the erasure. If that site merged it as an empty edit, one version would have two texts. So applying a redacted edit erases the document, which is safe because only a committed erasure makes one.

## The legal hold

This was the design of 0.2. Holds and erasures are now [put in one order](settings.md).

Sites write without asking each other, so an erasure and a hold can both be committed without having seen each other. The erasure cannot be undone, so one of the two must wait.

| option | |
| --- | --- |
| An erasure first makes sure that its site is up to date | That stops an erasure sent after the hold's answer. One that was logged before, and stuck behind a cut link, would still take effect later. |
| An erasure takes effect only once it is stable and has met no hold | Safe, but with a site away every erasure waits ten seconds, and the text must be kept meanwhile. |
| An intent, a probe, and then the erasure | Quick for both. But an intent whose site is lost blocks holds until something withdraws it. |
| **The erasure always wins, and a hold is acknowledged only once it is stable** | Chosen. Each is one entry, and nobody is told of a hold that could still be beaten. |

The price is a slow hold while a site is silent. On real processes with the standard links, a hold took 0.4 s, and 8.9 s when it was sent a second after a site had been cut off. An erasure took 1.1 s either way.
One second of that is a deliberate wait. After it, any site that still shows the document says that it is stale.

A site's own entries count as having seen each other. So an erasure logged just behind the same site's hold would have beaten it, stable or not. A site now admits no erasure while a hold of its own is unapplied.

## The store

A batch can ask for a range to be scrubbed. The request is a row in that batch, so a crash cannot lose it. Every three seconds the store flushes, compacts the ranges, and empties the old write-ahead logs.
Pebble writes over its old logs, which leaves the old bytes beyond the end of the new ones. Turning that off would make every sync also change a file's length, so only the logs that existed at a scrub are replaced.
A shard that moves to another node is scrubbed too, since the node that it left will not hear of later erasures.

A store that was set aside as damaged cannot be searched, so it is deleted whole. That waits until the site has a full copy again, because it might hold the last copy of something.

## How we know

`TestErasureUnderLoadWithASiteAway` runs four processes under load. It first finds the words in plain bytes, in Pebble's tables, in zstd chunks and in images. Then it sets a store aside, moves the shard, cuts a site off, and erases.
In four runs on a busy machine, with the time of the search itself included:

| | the words were gone after |
| --- | --- |
| at the two sites that were left, counted from the answer | 0 to 3.7 s |
| at the third, from the healing of its links | 1.5 to 4.1 s |
| at the third again, from its start on an old disk | 3.3 to 4.7 s |

The ledger had exactly the acknowledged edits each time, 5,000 to 13,000 of them. What a scrub costs the other documents' latency, on a large disk, has not been measured.

The simulator erases, holds and lifts under all its faults. 2,000 seeds made 31,000 erasures and 2,600 holds, and 5,800 holds lost a race. It checks that a disk which has finished with an erasure never holds any of the document again.
Ten mutants each take out one rule, and all are caught. One, which logs late edits with their words, at first went uncaught for minutes of seeds, because later checkpoints trimmed the evidence before the final audit. That is why the disks are now checked during the run.

## What went wrong

- **An older bug.** The simulator had never made new documents in the middle of a run. Seed 527 had a snapshot bring an empty one. Its text was made at once, beside the one kept from before the snapshot.
  When the gap closed, the queue was dropped under a running merge, and the replica panicked. An empty document now keeps no earlier text.
- I ignored every entry of an erased document, including the decider's word that it has no requests left. The decider would have logged that again each second, for ever. The erasure now ends them.
- Tokens could still be reserved for an erased document. Calling the routes after an erasure showed it.

## Limits

- Tombstones are kept for ever, and an erased document still counts towards its shard's number of documents.
- A site that has voted for an erasure, and is cut off before it learns of the commit, has not heard of it.
- A node of a group keeps its copy of a shard that has moved until the new host has a full one.
- Backups, freed blocks and clients' copies are [the operator's](../../docs/operations.md#erasing).

## Why the answer takes two seconds

A site that is staler than that takes no edit until it has caught up, and marks its reads as stale. So after the 204 no site charges an edit to the document, or gives its text as fresh.
