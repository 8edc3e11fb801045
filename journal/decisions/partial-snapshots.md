# A wiped shard votes before it has every record

Status: stands.

## The problem

A snapshot held the record of every document, and was installed in one batch. An independent study wiped a node that held a million cold documents.
It was ready after 26 s, and took 5.6 GB. With 200,000 it took 3.6 s. Afterwards the refill kept a name for each gap, and each record stayed in memory for a minute.

Voting needs only the log and the IDs, and old IDs were already asked of another site. But applying an edit needs its document's record **as of that entry**, and the donor has moved on by the time it is asked.

## The options

Only the last was built. The others were reasoned about.

| | why not |
| --- | --- |
| Page the snapshot, and install it after the last page | Memory is bounded, but the vote still waits for every record. |
| The donor keeps the records as they were at the snapshot, as a snapshot of its store or as old rows | The receiver's state is exact. But the donor holds state for minutes, a store's snapshot would keep erased text, and if the donor is lost the log stops until a new snapshot has been taken. |
| Apply entries without their documents, and replay them when the record comes | The log never waits. But a title's version and the decider's requests depend on the record, and the entries that wait must be saved too. |
| **Take the record as it is now, and pass over the entries that it holds** | Chosen. A record already says which entries it holds (`touched`). A donor keeps nothing, so either site can answer, and a restart of any of the three loses nothing. |

## The model

`internal/check/model/listing` has two logs, one document, any donor at any time, crashes and an override. With three entries a log it visits 4,254,816 states, and every answer is right. The tests use two entries.
Each of its nine rules gives a wrong answer when it is taken out. The rules were reasoned first; the model was written only after the code, and changed none of them.

One earlier idea deadlocks: to make every other entry of a document wait until its record is no longer ahead. Two records from two donors can each be ahead in a different log, and then each waits for the other.
So a concurrent entry is applied on top, and `touched` is joined, not replaced.

## What it gains

One run each, with documents of 2 KB, the standard delays, 25 MB/s and no TLS. All three nodes shared eight cores and one busy disk.
Twenty clients edited random cold documents at the other sites, and six of them read each edit back at the wiped site's own copy. No answer was wrong, and 6,000 documents were compared afterwards.

| documents | votes, s | full copy, s | peak memory; budget, MB | sent; a donor's disk, MB | the others' edits, p50 and p99 | those reads, p50 and p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000, at first | 1.26 | 53 | 303; 1,000 | 352; 312 | 90 and 141 ms | 350 and 845 ms |
| 200,000 | 1.25 | 27 | 364; 1,000 | 329; 316 | 95 and 170 ms | 665 and 2,035 ms |
| 1,000,000 | 1.27 | 179 | 509; 512 | 1,754; 1,563 | 97 and 573 ms | 740 and 2,565 ms |

The second row copies 128 documents of a shard at once, for 32, and a small wanted document no longer stops the others. That halves the refill, and doubles the wait for a cold document that is not passed to another site.

With a million, 3 of 17,507 edits and 8 of 953 reads failed or were not answered in time. That was not traced. The live heap was about 100 MB, and the rest was the collector's slack.
**The full copy is bound by the wiped node, not the line**: 2.7 cores for 10 MB/s, much of it in reads of the store on the loop.
`status` estimated the end at 175, 213, 141, 169, 218, 190, 154 and 171 s, as the copy went on.

## What it costs

- The first edit of a document that is not yet listed holds up its shard's applying, at the wiped site only, for a round trip. Votes do not wait.
- The site cannot list its documents until the listing ends.
- Texts are copied page by page, so the history of an early page can come before the texts of a late one.
- A shard's count of documents can be off by those that are imported or erased during a listing. It only guards the limit on documents.
- If both other disks are lost meanwhile, an override gives up the unlisted documents with their names. Before, their names stayed, without texts.

## What still grows with the cold documents

- **A stale disk gets a whole snapshot** of the changed records, and its donor reads every record to find those. A partial one would hide the documents that the disk can serve when it is cut off.
- **So does a blank disk while the third site is away or lacks texts**, since every text must then be copied before the install.
- A name stays in memory for each document whose history is still to come.

So the limit on a shard's documents stays. The first of these has [since been mended](stale-returns.md).

## Erasures during a refill

The simulator found two races, when other work moved its seeds. We did not check whether 0.3.1 has them, but their code is as old.

- **A named version went with its document.** The donor erased both while the blank site was listing. It had a tombstone only under the document's name, which the blank site had already listed, and so ignored. The version then passed for a name that never existed, and an earlier entry for it stopped the node.
  Now a tombstone counts whether or not its name is listed. A page also brings the tombstones of those earlier names that may cover its own. They are the prefixes of its first name.
- **A paste was erased between its entry and its payload.** A site that has entered no view does not believe a donor's word of an erasure, so the entry waited in its inbox for ever: 2 seeds in 400. We did not make it believe, since it could belong to any cluster. It drops its inbox, as in an overflow, and starts again from what the donor has now.

## From the work that was held back

These lines were written for [that patch](held-back.md), and describe it, not the product.

With a million, 3 of 17,507 edits and 8 of 953 reads failed or were not answered in time. That was not traced then; [the likely cause](cold-documents.md#the-sweep) has since been fixed. The live heap was about 100 MB, and the rest was the collector's slack.
