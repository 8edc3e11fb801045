# The index of history

Status: partly replaced: where the words come from, by [history from the log](history-from-the-log.md), and the second text, by [history from the text](history-from-the-text.md).

## The problem

Promise 9 says that every change can be traced, deletions included, and a page of one clause's history is to come in 200 ms after 3,600,000 edits.
The edits were already on disk, as [segments](chunks.md). But an edit says "delete 4 at offset 120 of this base". Which words those were, and where that place is now, only a merge can tell, and the text forgets both once the watermark has passed.

## Where the words come from

We built only the last of these. The others were ruled out by argument, not by measurement.

| option | |
| --- | --- |
| The site that admits an edit puts the deleted words in its entry | It adds a read and bytes to every edit's way to its acknowledgement, and still cannot place an old edit in the present text. |
| Note them as the live text merges | A site merges only what some client wants, and a refilled site never merged the past at all. So it needs a replay as well, and would be two mechanisms. |
| Keep every deleted character in one sequence on disk | A range is then one scan, but each edit rewrites a piece in the middle of it. |
| **Replay the segments into a second text, in the background** | Chosen. It is the same for a live site, a restarted one and a refilled one, and nothing waits for it but a query. It merges each edit of a busy document twice. |

The replay must know how far it may purge. Each segment now records the document's watermark as it was when the segment began, which holds for every edit beyond it at every site.

## Finding a clause's edits

No character has a lasting name, so the search goes backwards and moves the range through each edit.
At first it read every edit's place: 81 to 296 ms for 20 random clauses, after 3,900,000 edits, and 70% of that was decoding and undoing edits that only moved the range.
Now each block of 512 edits also has its places joined and sorted, and the search opens only the blocks that touch the range. It is still linear in the history, so a page ends after a second and gives a `next`.

## Figures

`quillmesh bench history` at f2755eb, after 4,900,000 edits of Peak's mix, with Peak running. All three nodes shared 32 cores with other work, at a load average of about 80, so the times are high, and we could not measure the effect on Peak's p99.

| | median | longest |
| --- | --- | --- |
| a page of a random clause (60) | 102 ms | 210 ms |
| a page of a random author (60) | 45 ms | 86 ms |
| an old version (7), with retries | 2.4 s | 9.1 s |

A run just before, which included the end of a rebuild of the index, gave 98 and 270 ms, 81 and 187 ms, and 6.4 and 15.7 s. That rebuild took about six minutes, most of them before purging was made rarer.
At Peak the indexer took 0.09 cores, or 12% of a node's time.

| bytes for each edit, before the store's own compression | |
| --- | --- |
| the segments, which were there before | 40 |
| the index: words | 38 |
| the index: traces, places and authors | 15 |
| the index: images for old versions | 214 |

**The images were the cost to cut next**, as [was then done](#what-the-main-job-pays). Each has all the usable versions of its moment, with their conflicts, and most of these edits came at four times Peak's rate, which makes those many.
Fewer images would make old versions slower in proportion. Thinning out the older ones is the obvious thing to try.

### On a quiet machine

`quillmesh bench history` at 608a663, with all three nodes and Peak on one quiet machine of 8 cores. Each cell is the median and the longest of one run.

| after 3,600,000 edits | first run | second | third |
| --- | --- | --- | --- |
| a page of a random clause, ms | 56, 160 | 90, **207** | 90, **219** |
| a page of a random author, ms | 15, 22 | 21, 44 | 28, 42 |
| an old version, s | 1.1, 2.1 | 2.1, 5.7 | 2.5, 4.7 |
| the very first page at a site, s | 83, 93 | 85, 98 | 100, 100 |

The median page meets the target of 200 ms, and in two runs the slowest of a clause missed it narrowly. **But a site's first page after such a flood takes about a minute and a half**, since the index is now made only when it is asked for, or when the node is quiet.
During the first run's queries, Peak's p99 was 7.6 ms above the floor, against 6.3 before them.
The disk had 73 bytes for each edit before the index was made. At the end of the second run, a node's folder had 697 to 737 MiB for 4,240,000 edits: about 180 bytes an edit in all.

## What the main job pays

As first built, the index ran whatever the load, and worked out conflicts. After 3,600,000 edits at full speed it was minutes behind, with a flood's versions in its text.
At 21f7fa8 a node then had a live heap of 750 to 770 MB, and Peak took 1.75 cores with a p99 of 19 to 21 ms ([the run](../measurements/figures-after-the-rebuild.md)). 4386a24 took the conflicts out. We then compared these:

| policy | |
| --- | --- |
| none | 451d42d, never indexing unasked |
| always | 451d42d |
| spare time (b202a23) | One job at a time on a node, on half a core at most, and none within 10 s of being busy or starved. No index before 8,192 edits. An idle document's text leaves, with an image. Old images are thinned. |
| **and a quiet hour** (0a1230f) | Chosen. An index over 250,000 edits behind waits for a quiet node or a query. |

Each of three 8-core machines ran the first three, in a different order. The columns give the machines in one order.

| | none | always | spare time |
| --- | --- | --- | --- |
| Peak's p99, ms | 5.8, 5.8, 3.3 | 7.8, 6.8, 4.0 | 7.2, 5.1, 3.7 |
| Peak's cores | 0.87, 0.86, 0.69 | 0.97, 0.91, 0.75 | 0.95, 0.84, 0.73 |
| Peak's live heap, MB | 48, 50, 49 | 64, 63, 65 | 64, 64, 63 |
| 15,000 edits/s for 45 s, acknowledged a second | 8,656; 8,647; all | 7,285; 8,527; 11,691 | 8,327; 10,072; all |
| a 25th of Firm on one node a site, p99 | 33, 32, 14 | 50, 46, 15 | 27, 31, 13 |
| its live heap, MB | 345, 343, 339 | 361, 359, 360 | 335, 340, 339 |
| all restart after 400,000 edits, s | 3.8, 3.2, 3.3 | 3.5, 2.7, 3.1 | 4.0, 3.0, 2.9 |
| a refill of 200 MB, s | 8.8, 8.8, 7.6 | 7.9, 7.8, 7.7 | 8.2, 7.8, 7.5 |

So at Peak the index still costs up to 0.08 cores and about half a millisecond, a busy node pays nothing that we can see, and starts and refills were not slowed by any policy.
**But spare time alone only moved the cost** to the minutes after a flood, where Peak paid for it. `quillmesh bench history --pages 60`, one run each on one machine:

| after 3,600,000 edits at full speed | always | spare time | and a quiet hour |
| --- | --- | --- | --- |
| the flood, edits/s | 13,654 | 12,316 | 18,201 |
| Peak two minutes later: p99, ms | 7.8 | 15.1 | 7.7 |
| its cores | 0.85 | 1.42 | 0.87 |
| resident above idle, MB | 490 | 520 | 299 |
| a site's first page, longest | **39 ms** | 75 s | **127 s** |
| then a clause's page, median and longest, ms | 76, 160 | 97, 179 | 99, 182 |
| an old version, median and longest, s | 1.3, 2.0 | 2.2, 4.9 | 2.7, 9.0 |
| disk before the queries, bytes an edit | 244 | 136, partly indexed | 75, with no index |

The flood's rates are noisy, and the last build has other changes too. We chose the main job, and **the price is that first page**: a client gets 503 for two minutes after such a flood, where "always" answered at once.
A node that is always busy pays the same at a document's first query. Another run put the disk at about 180 bytes an edit once the index had caught up, with its images thinned.
Two fifths of catching up was writing images, so it now writes only those that thinning would keep. A thread of low priority was ruled out by argument, since it would hold up Go's collector.

**The 65 edits that were retried as `overloaded` were very likely not the index's doing.** A document refused edits when its queue, times the pace of its latest merges, passed a second, and one merge that lost its processor set that pace.
Stopping the nodes for 60 ms, 80 times at Peak, gave 1,103 such refusals at 21f7fa8. With that refusal given a code of its own, all 542 of a second run had it. With f4227fe, which counts only a processor's time, there were none.

**A job could also keep a node from stopping.** Tens of thousands of pins in one leaf made its edits slow, and only their number ended it. It now ends after half a second of merging, and gives up when its replica stops (30342bc).

## What failed

- **A page at another site lost an edit.** A retry that two sites logged was listed under whichever copy each site had applied first, and a cursor could have one copy without the other.
  The test that takes each page from another site found it at once. Now every copy has an entry, shown only if the cursor lacks the earlier ones.
- **Expiry stopped a wiped site from returning.** An idle shard can keep an entry in its log for longer than its history, and a site takes a large edit's entry only with its payload.
  The simulator found this in 2 of the first 120 seeds that ran with expiry. Such payloads now stay (`history-expires-logged-payloads`).
- **Old versions never came** on a busy machine. The replay took longer than a request may, half of it in purging, and each retry began again. It now purges only when the text has doubled, and outlives its request.
- **We guessed that merging would be the indexer's cost.** In a rebuild most of a profile was purging, which reads the whole text. It now waits until the text has grown by half.

## Undoing an author

A revert has no base, so its copies at two sites can come to different suggestions, and the merge requires copies to be equal. It is therefore two edits. One ties the client's ID to the request.
The other has the suggestions, under an ID that follows from the first. If two sites race, the rule of one content under an ID picks one, and the loser reports the winner's suggestions.

## Limits

- A site that is refilled, or that fell far behind a flood of edits, answers 503 for that document's history until it has indexed it. Copying the index would be quicker. It was in its own site's order until [all sites were given one](../bugs/0.2/operator-9.md).
- If a site is lost during the race of a revert, both sets of suggestions may be kept, as with any ID. Accepting one makes its twin outdated.
