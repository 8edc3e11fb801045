# The tail at sixteen nodes a site

Status: stands.

**Problem.** [The first runs](scale.md) missed three lines: p99 at 100,000 edits/s (39 ms above the floor, for 25), the rate for each node (62% of one alone, for 80%), and the other shards' p99 when a node dies.

**In short.** On a settled cluster p99 is now 17 to 22 ms. **On a new one it is still 37 to 56.** One node got faster too, so **each of sixteen still does 62 to 69%.** A death still moves the others' p99, from 16 to 21.

**How we looked.** The machines are 4-core VMs as before, and their hosts had other tenants: in most windows of 15 s some machine had a tenth to a third of its time stolen. Runs therefore differ by more than most changes do.
So a throwaway build changed one setting every 3 s, by the wall clock, on all nodes at once. It logged every slow sync, turn, job and collection, and its load kept histograms that could be merged.

## What we found

**Most packets were for watchers.** In a trace, a node made 13,400 writes a second to watchers, 2,100 answers and 700 writes to other nodes. Each of 10,000 documents has a watcher, and each feed wrote when it pleased.
Now a busy node's feeds all write at the same moments, 10 ms apart (`b7ecf3f`). It costs a busy node's watchers 5 ms on average. A new cluster at 100,000 edits/s, 12 to 14 s of each setting, merged over all edits:

| | p50 | p99 | machine's CPU | its TCP segments a second, tunnels included |
| --- | --- | --- | --- | --- |
| as before | 9.2 | 43 | 48% | 80,000 |
| feeds together, every 10 ms | 7.8 | 39 | 42% | 66,000 |
| and no processor held for the monitor thread | 7.8 | 38 | 44% | 65,000 |
| that, with feeds every 20 ms | 7.2 | 36 | 42% | 59,000 |
| or with writes 1.5 ms apart and syncs 0.5, for 2.5 and 1 | 6.2 | 27 | 47% | 68,000 |

With fewer packets the long gathering no longer paid, so we kept the first change and the last. No pause between syncs at all was no better (17.8 against 17.2, on the settled cluster).
On one node, a pause of 10 ms for each feed by itself saved 7% of the segments, where the shared moments saved 26%.

**All shards let their idle documents go at once.** A minute after the documents were made, 64 checkpoints began together, and all three nodes stalled for 2 s, in both of two runs. Shards now take turns (`ba872a8`).
In that window the slowest edit is now 100 to 190 ms late, so it is still felt.

**Collections make the longest stalls that are our own.** Of the time for which a sleeping goroutine woke late, three fifths fell in one. A busy node now always has 512 MB of room, where it had eight seconds' worth, about 350.
One run with 1 GB had a third as many collections and a p99 of 17. We did not keep it, for fear of [what a burst leaves behind](flat-memory.md), and did not measure that.

**A dead node's hot shard went to the first node by name,** which had the second most edits. Its shards then had 18,600 of the others' 39,700 edits that were over 25 ms late. Loads are now told in steps of 500 entries a second,
and the shard goes to the node with the fewest (`bc63f6e`): 2,000 of 17,700, on other machines. Nothing else about plans changed.

**Wrong guesses.** Links do not cost much: the 44 that carried no edits had an eighth of one node's packets. Nor does batching thin out, since a node with 4 shards uses less than one with 64 (0.78 cores at 6,250 edits/s, against 0.84 to 1.02 at 6,000).
Weighing shards more finely would take the second-busiest node only from 7,700 edits/s to 7,100, by arithmetic, for twice the moves.

## Where it stands

All at `bc63f6e`, on one set of 48 machines with 12 load machines of 8 cores, and every check passed. Windows are 15 s, or 45 on a new cluster; every run is here.
p99 is the median load machine's, and the worst's. *Settled* means that shards had moved by load, and that clients had then asked again for the owners.

| nodes a site | edits/s | p50 | p99 | cores, median and most |
| --- | --- | --- | --- | --- |
| 1, three clusters | 6,000, in the first window; the second | 4.3-5.6; 3.7-4.5 | 15-39, 87; 9-12, 16 | 1.0, 1.1 |
| | 8,000, as idle documents leave | 4.6-6.1 | 49-83, 84 | 1.3, 1.5 |
| | **10,000** | 4.9-5.9 | 19-21, 25 | 1.2, 1.3 |
| | 12,000; 14,000; 17,000 | 4.7-10.3 | 43-49; 60-82; 62-104 | 1.3-1.6, 1.8 |
| 4, a new cluster | 25,000, twice; 30,000; **36,000** | 4.6-5.2 | 20, 74; 17, 23; 19, 33; 17, 30 | 0.8-1.0, 1.4 |
| | 42,000; 50,000 | 6.5; 5.6 | 34, 36; 28, 43 | 1.1, 1.4 |
| 4, another, with up to half of a load machine stolen | 25,000, twice; 30,000; 36,000 | 4.9-6.8 | 39, 82; 15, 154; 25, 299; 29, 95 | 0.9-1.0, 1.4 |
| | 42,000; 50,000 | 7.3; 9.2 | 64, 77; 56, 77 | 1.0-1.3, 1.6 |
| 16, new, twice | 100,000 | 6.4; 5.8 | **56, 87; 37, 77** | 0.8, 1.2 |
| 16, settled | 80,000, twice | 4.6 | 14, 16; 28, 76 | 0.7, 1.0 |
| | **100,000**, five times | 4.8-5.8 | 21, 32; 19, 78; 22, 59; 21, 34; 17, 48 | 0.8, 1.1 |
| | 110,000; 115,000 | 5.3; 5.7 | 23, 50; 37, 77 | 0.8, 1.1 |
| | 130,000; 145,000; 160,000 | 6.5-7.6 | 33, 39; 39, 103; 47, 152 | 0.9-1.0, 1.4 |
| | 180,000, all acknowledged | 9.4 | 71, 134 | 1.1, 1.4 |
| 1, one document | 10,000, twice; 14,000; 18,000; 22,000 | 3.7-4.9 | 7, 8; 7, 25; 8, 9; 11, 12; 14, 16 | 0.6-1.0, 1.2 |
| | **26,000**; 30,000 | 5.6; 6.7 | 16, 18; 30, 30 | 1.2, 1.4 |

No node was over 1,250 MB resident. Measured from outside just after 180,000 edits/s, the busiest machine was at 91% of its cores.

**Each of four does 90% of what one does** in one cluster, and 62% in the other. **Each of sixteen does 62%, or 69% in one window.** The worst load machine is over 25 ms in every window at 100,000.
Some of that is stolen time, and some is ours: the windows above 100,000 also had shards moving, with clients left at the old owners.

**The hottest document** has a tenth of the traffic. Alone it now keeps the 25 ms to 26,000 edits/s, so it becomes the limit at **about 250,000**, or 230,000 with the rest of its shard. That is extrapolation; it is not what stops us.
In its first 30 s alone, some watcher was 11 to 13 s behind at p99. We think that was a far one, taking 3 MB and then the stream on a cold connection, but did not look.

**A new cluster misses** for three reasons that we saw and did not weigh. Six or seven shards move at each site, and their edits wait up to 0.7 s. Clients then stay with the old owner, so the hottest node also forwards 4,000 edits/s and feeds their watchers.
And writing 100,000 documents at once lost packets, so that 13 to 18 links were [braided](links-loss.md), and were slow when that ended (since eased, and not measured here). A node does not tell a client that it forwarded its request; that is the next step.

**The hottest document's node killed,** once, on the settled cluster: the longest wait was 0.65 s, retries included. The other nodes' documents went from a p99 of 16 to 21, which **is still a move**.
Of their late edits, 12% were at the node that took the shard, and 30% at a pair of which one had a quarter of its time stolen. The worst load machine had 31; before the kill it had 691, when it stalled itself.

**Peak is no worse.** Its nodes are never busy, so little of this reaches it. At `2c5f302`, with and without the changes to feeds and loads, ten runs of 20 s each, alternately on two 8-core VMs:
p99 3.0 (1.8 to 5.0) against 4.4 (2.1 to 18.3), on 0.55 cores against 0.57. The runs without had more time stolen, so that is no gain.
An earlier try on separate machines, against `9f1288c`, was worse in three pairs of four (4.2 to 10.7, against 3.3 to 6.7), each time with more stolen, which is why we repeated it.
