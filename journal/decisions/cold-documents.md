# A million cold documents

Status: not in the product. It belongs to [the work that was held back](held-back.md).

## The problem

A firm keeps millions of documents, and uses few. A search of titles looked at 2,000 in each request, and read their records on the loop. With a million, a request took 263 ms, so the whole search would take over two minutes.
There was no list by recent change. And [a refill of a million](partial-snapshots.md#what-it-gains) had lost a few requests, at the healthy sites too, for no known reason.

All figures are single runs, with 1,030,000 documents of 500 bytes, `--memory 512MB`, no TLS and no link delays. The three nodes and the load shared three cores of a busy machine, so tails are noisy.
Making the documents through the API would have taken 37 minutes. So 30,000 were made by the last build of format 11, and their rows were copied under new names, titles and times.

## The index

A word matches anywhere within a name or a title, and that had to stay. Only the last option was built. The others' figures are estimates.

| | why not |
| --- | --- |
| Scan the records, off the loop | Nothing can go out of step, but it takes seconds of a core for each million. It is kept for the records that no page covers yet. |
| An index in memory | 60 MB a million, to be built again at each start. |
| A row for each run of three bytes, and one keyed by time | A search would read only its matches. But that is 50 rows a document, which a refill must write. And titles would be in keys, which outlive a deletion in tombstones and in the store's manifest. |
| **Packed pages, each with a filter and its latest time** | Chosen. A checkpoint writes one more small row for a changed document. Titles are only in values, so erasing rewrites one page, and the usual scrub does the rest. |

The index is derived, and never sent. Every record is saved by one function, so checkpoints, snapshots and refills all keep it true. The titles that a list shows come from the records.
A caller's scopes, shares and walls become spans of names, which the search keeps to, so a page is full and its `next` names nothing hidden.

| a page of 100, median of 11, in two runs | ms |
| --- | --- |
| by name | 22; 31 |
| by name, 1,000 (158 before) | 60; 59 |
| a word that one title has | 35; 50 |
| a word of four letters that none has | 68; 73 |
| a common word | 12; 38 |
| two letters that none has, or four common words that are never together | 249 to 273 |
| by recent change | 98; 51 |
| the same, from the middle of the list | 300; 291 |

So the target of 100 ms is missed when the filters cannot help. A search still grows with the documents, by 8 bytes each.

**Building it.** At first all 64 shards built their pages at once, and decoded whole records. The start took 16 s and 430 MB.
Now a node's shards take turns, and read two fields of a record. The start takes 1.1 s and 180 MB, and the pages are done in 19 s. Searches in the first 11 s ran out of time, and got 503.

## The sweep

Two minutes after a start, each shard looks for cold documents whose old versions can expire. It took 1,000 at a time, and read each again on the loop. All 64 shards did so at the same moment, as did all sites that had started together.
With no refill at all, that stopped the cluster for 16 s: of 9,000 people who opened and edited a document, 1,588 got 503. It also took 230 MB more. The refill that lost requests lasted 179 s, so that moment fell within it. That run was not repeated on its own build.

Now a page has 16 documents, about once a second, and reads at most 256 records. Of 6,000 people none was refused across that moment, and the slowest waited 350 ms. A round costs a node 0.15 to 0.3 cores while it lasts.

## Opening a cold document

A read now has a job fetch the record into the store's cache before the loop takes it. The job's own copy is not used, since the record could be changed, saved and dropped meanwhile.
The cache is a thirty-second of the budget, for 8 MB on any.

With the tables dropped from the page cache, people opened 333 documents a second. Nobody was refused, before or after. The p99 was 97 ms before, and 108, 239 and 15 ms after.
**So neither change shows a gain here**: the machine's noise is larger, and its disk is quick. A bystander's p99 went from 12 ms to between 89 and 170, against a target of 25 more.

## A refill

A wiped node served after 1.3 s, and had a full copy within 153 s. Of 4,200 opens and as many edits at all three sites, none failed; the slowest took 2 s. Its peak was 514 MB, just over its budget.
The cache beyond 8 MB has since been counted twice against the collector's limit.

## What is left

- An edit to a document that nobody has read at a site still reads its record on that site's loop.
- The search for history to expire reads every record, and seeks once for each, in one heavy job a shard. That was not timed.
- The store's memtables are 2 MB on any budget. Larger ones were not tried.
- [A stale disk's snapshot](partial-snapshots.md#what-still-grows-with-the-cold-documents) still has its donor read every record.
