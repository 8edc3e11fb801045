# A split inside a site, and how near healthy sites come to stale

Status: stands.

[The check of release 0.1](../measurements/release-check.md) left two kinds of lateness in node groups: reads were stale while a site's two nodes could not reach each other (finding 25),
and a healthy site was now and then stale by just over 1 s beside a fault at another (finding 22).

**How we looked.** A throwaway build logged each replica's vectors from 600 ms of staleness, each slow read and how long it took, and how late its goroutines ran.
All figures are from one virtual machine of eight cores, at Peak, with `--docs 40 --secure --mixed-connections`. Links were the lab's proxies: we did not repeat the split on separate machines.
In some runs, those with whole sites emptied among them, idle lanes closed after 2 s and not 15, so that frequent faults would not keep them warm.

## The split

**Our guess was wrong.** We expected the two nodes to depose each other. The check's own logs show that no shard moved: gossip already goes through the relay, and the other sites still heard both hosts.
No replica was stale. *Answers* were, because half of them now came from the neighbour by way of another site. Most were searches or whole texts.

| cause | change |
| --- | --- |
| A search counted the time that its copy took twice: once in the read's staleness, and again as the copy's age. Then it waited for a turn that the *next* copy held while it crossed the relay | counted once; reading has turns of its own (7263c5a) |
| The relay was any node. In the check both ends chose the farthest site, a round trip of 480 ms where 160 was to be had | the nearest (2c464d3) |
| 3 MB take over a second through a relay, so the text is stale when it comes | the node asks for what has changed since, and patches it; a range is read again (9625439) |
| The pool was called stale at once, in the moment before the relay took over | the sum waits for it (9625439) |
| For the first second of a silent cut, every forwarded request got 503. Beside a dry pool, one small document then had no acknowledgement for 3 s | reads and edits wait for the relay, and are sent once more (e61f8db) |

`--seed 873015624 --nodes 2 --tools --faults split-site --duration 3m` makes 40 splits of up to 7 s. These count the split site's answers, until 4 s after each heal:

| code | splits with a stale read | stale reads, of about 180,000 | worst | stale pool | 503s for reads | for edits | answers over 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b141565 | 25 | 1,167 | 6,458 ms | 35 | 6,856 | 5,849 | 3,715 |
| 0b3f4c6, with the first four | 0 | 0 | 797 ms | 0 | 8,083 | 9,654 | 48 |
| e61f8db | 0 | 0 | 837 ms | 0 | 18 | 3,383 | 55 |

**An edit that was sent twice is never refused.** Its first copy may lie in a stalled connection and be applied after the second got a 429, and "after a 4xx nothing was applied" would be false.
So a second copy's refusal becomes a 503, and so does its `duplicate`. Holds, limits and creations are not sent twice: they still get 503 in that first second.

**Not built.** Refusing to forward through a relay would leave each node without half its shards. Keeping lanes to the relay warm would shorten a large text's way, but not bound it.
Keeping the last whole text at the neighbour, and always fetching only changes, would spare the relay up to 12 MB/s of searches; the first read would still need renewing.

## The slack

Waiting for breaches is slow: a storm usually excuses two sites. So the traced build aimed every fault at one site for 40 s at a time, and we read all episodes over 700 ms at the other two.
In 174 faults of all kinds there were few, and the worst was 774 ms. Emptying a whole site of three nodes every few seconds gave more.

**The last entry of a site that dies: 700 to 774 ms, the commonest.** It reached one survivor, which cannot know that it was not acknowledged, and so is not fresh until the other has witnessed it.
That one got it only after missing the dead site itself and saying so, and its vote then waited for a probe. Now the first relays as soon as *it* misses the site, and the vote is news (fbbd78d).
In the story `last-entry-of-a-lost-site` the entry shows after 500 to 580 ms, against 720 to 780 ms.

**A donor of many snapshots: up to 1,168 ms.** This is what [we had not explained](node-recovery-traced.md#afterwards) in seed 9405. Each document's encoding leaves half the cores free, but 21 shards did that at once,
and Go's scheduler has no priorities: probes, edits and forwarded reads queued among 84 busy goroutines. Now all documents share that half (d33aa1a).

| 21 documents of 3 MB encoded at once; medians of 18 | an echo beside them waited | all were done in |
| --- | --- | --- |
| 8 cores, before and after | 100 and 1 ms | 150 and 260 ms |
| 4 cores, before and after | 175 and 2 ms | 255 and 370 ms |

With `--seed 24 --nodes 3 --clashes 2` and whole sites emptied, 92 faults gave 10 episodes over 750 ms, the worst 1,168 ms; afterwards 93 gave 5, the worst 840 ms. That is one run each, and the first also recorded Go's execution trace.
The rest is largely the machine: at those moments nine nodes and the load left 4% of it idle, and every process was late together.

**A handover beside a fault.** In rounds 10, 16 and 20 of seed 982211951, a node at one site had been restarted 3 to 5 s before, so shards were due to go back to it, when another site restarted or flapped.
We take those for finding 18 in a milder form, by their timing alone. Round 13 had forwarded reads that took 400 ms, like those beside a donor.

**Left alone.** Without clashes, 2,000 simulated vigils peaked at 850 ms, and six passed 700. Those we read were a farthest site that must fetch before it can adopt an epoch, or whose first fetch is lost.
We also suspected that a fetch's answer of over 24 kB waits for a cold lane. Healthy sites do get such answers, but none of the episodes that we read waited for one.
