# Starts with a large snapshot

Status: partly replaced: snapshots that held the texts, by [chunks](chunks.md).

**The problem.** With very large edits in the load, starts on separate machines took 3.1 to 3.9 s, against a promise of 3 ([finding 7](../measurements/release-check.md#the-check-before)).

**We could not reproduce it at first:** after a minute of load, starts took 1.6 to 2.0 s. The time grows with the snapshot, which holds all the text deleted in the last 250,000 edits. After four minutes of `--pasters 3` it is 10 to 14 MB.
We then traced every shard. All but the large document's were serving by 1.5 to 2.0 s. This is the slowest start of all sites at once, with northmoor 13 s behind, and a snapshot of 11.8 MB:

| until, s | |
| --- | --- |
| 0.97 | links, probes and the log's replay; northmoor asks for a snapshot |
| 1.35 | kestrel-bay has encoded it |
| 2.50 | it has arrived: seven round trips, for most of its lanes were dialled only now |
| 3.02 | the meeting, at the second try |
| 3.56 | the text is decoded, which nothing had asked for until then |

For a site with an empty disk, decoding came before the meeting, and took 0.55 to 0.88 s.

## Changes (8cc0b41)

- **The donor dials all its lanes while it encodes.** A start opens lanes in proportion to the shards that two nodes share, but one shard may be nearly all the bytes. The rest cost two round trips, with TLS.
- **Decoding makes less garbage, and uses all cores.** A real image of 11 MB took 246 MB and 345 ms on four cores of a shared machine, and now 96 MB and 230 to 260 ms.
  On the starting nodes it went from 0.35-0.88 s to 0.21-0.37, of images a fifth smaller; we put the larger gain down to a new process's memory being slow to get.
- **The largest document is decoded while the meeting goes on.** The first version of this could lose edits at one site: if the log had already loaded the document, the image was kept, and passed for its text after an eviction.
  The simulator found that within minutes, in one seed of 4,000 (fixed in 9ae5b89). We had landed it after only the usual few hundred.

## Figures

Two nodes a site, both on one machine of four cores, with security on, under `verify record --seed 291847365 --docs 40 --mixed-connections --pasters 3 --clashes 2` for 290 s.
Six times, northmoor was killed, 11 s later the others, and all were started; six times one site came back empty. These were kills, not power losses, so disks' caches were warm.
Times are of the slowest node, from polling `/readyz`. One run each.

| | packets | all sites: median, worst | empty disk: median, worst | over 3 s |
| --- | --- | --- | --- | --- |
| before (99ccef7) | 60,000 B | 2.4, 3.6 s | 2.8, 3.1 s | 3 of 12 |
| fb933cf without these changes | 60,000 B | 2.6, 3.5 s | 2.4, 2.8 s | 1 of 12 |
| after (fb933cf) | 60,000 B | 1.9, 2.5 s | 2.3, 2.6 s | 0 of 12 |
| before | 1,500 B | 3.2, 3.7 s | 3.3, 4.0 s | 8 of 12 |
| without these changes | 1,500 B | 2.3, 2.8 s | 3.0, 3.7 s | 3 of 12 |
| after | 1,500 B | 2.3, 2.5 s | 2.6, 2.7 s | 0 of 12 |

The largest snapshots were 11.8 and 13.7 MB before, and 12.4 and 9.9 MB after. The middle rows show that other changes of that hour, or chance, made about half the gain. One host took about 15% of its machine. The margin is 0.3 s.

## Not done

- **The second try at the meeting** is a duel: the two sites that waited both call the moment that the third has caught up, which costs 0.25 s. Restarting their deference then ends it,
  but the story `seat-without-install` needs the present timing to reach its state, so we left it.
- **Sending parts as they are encoded** would hide the donor's 0.1 to 0.9 s. A snapshot is one message, read back from a finished checkpoint.
- The time still grows with the snapshot, and [that limit](../../docs/limits.md) stands.
