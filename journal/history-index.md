# The index of history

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

**The images are the cost to cut next.** Each has all the usable versions of its moment, with their conflicts, and most of these edits came at four times Peak's rate, which makes those many.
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

- A site that is refilled, or that fell far behind a flood of edits, answers 503 for that document's history until it has indexed it. Copying the index would be quicker, but it is in its own site's order.
- If a site is lost during the race of a revert, both sets of suggestions may be kept, as with any ID. Accepting one makes its twin outdated.
