# One store of chunks, and voting before the texts have come

Status: stands.

## The problem

In 0.1 a snapshot was one message with every changed document of a shard. Past 1 GiB it could not be sent at all: a wiped site never came back, and its donor reached 9.7 GB.
Each named version of the contract added 0.56 MB, so about twenty made it too large for a catch-up in 3 s. Large edits had a second mechanism of their own, with stubs in the log.

## What we chose

Images, history and the patches of large edits are all **chunks**: immutable, named by SHA-256, and keyed under their document's name ([`core/chunk`](../../internal/core/chunk)).
A document's record has a **manifest** of them. A snapshot is the records, and the receiver pulls the chunks that it lacks, through a window of 16 MB for the whole node ([`core/transfer`](../../internal/core/transfer)).
Resuming needs no state, since a chunk is either on the disk or not.

A large edit's entry only names its chunk, and a replica takes the entry into its log only once it has that. The stubs are gone.

The dedup records are not chunks. They mix documents, hold no text, must outlive an erased document, and were already copied in pieces.

## The hard part: when may a replica without texts vote?

An install replaces the replica's own log and records. Until the chunks have come, its disk holds *less* text than before. Suppose that two sites install snapshots from A, and A is then destroyed.
Every entry had two votes, and no site has the text.

| option | |
| --- | --- |
| Copy everything, then install | Safe, and simple. But the contract waits behind 5 GB of other documents. |
| Install at once, and call the disk bad until it is complete | It turns a site that was merely cut off into a lost disk, so one real loss beside it breaks promise 1. |
| Keep the old state beside the new, and combine the two survivors' pieces after a loss | The survivors may need entries that one of them held without knowing them to be committed. I found no simple way to tell which. |
| **Install at once only if the third site has the texts; otherwise copy them first** | Chosen. With all sites up, which is when the 3 s are promised, it is the quick way. |

Each site reports `Recoverable`: the entries that its disk knows to be committed, or nothing while it lacks a text. Three rules use that.

1. Install without the texts only if the third site's `Recoverable` reaches the snapshot's floor.
2. While texts are missing, keep the log that either other site could need, because this one cannot send a snapshot.
3. A gap may be filled from any site whose version includes it. Sites cut their images and histories in different places, so that site's manifest replaces the donor's.

I worked these out on paper and ran them in the simulator before I wrote the model, though the plan had been to model first.
[The model](../../internal/check/model/refill) searches 679,749 states with three edits, destroys each site in each, and finds no loss. It finds one without rule 1, without rule 2,
if a site without texts reports entries as recoverable, and if it reports entries that it merely holds. I expected a loss from a donor without texts too. There is none, and that rule only saves time.

## What failed

- **Payloads were fetched one round trip at a time**, because the log stops at the first entry that lacks one. A blank site missed its 3 s in seed 1000000000030. They are now all requested when the entries arrive.
- **A log of large edits looked tiny**, so it was never trimmed, and a wiped site would have fetched every payload before it could vote. An entry's size now counts its payload.
- **A push was ignored while the same payload was being fetched**, so a lost fetch outlasted the edit's patience.

## Limits

- History is copied after the texts, and an install never waits for it. If the donor is destroyed just then, and the only other site with some entries gives up its log for a snapshot, those edits keep their effect and lose their history. (This was [mended](whole-history.md) later.)
- A site that is cut off in the middle of a refill answers 503 for the documents that it has not copied, unless it had them in memory.
- A snapshot lists its shard's documents in one message, so a shard takes at most 250,000.
- A crash can leave the chunks of an unfinished image until the document's next one. Chunks of history from a donor that was lost halfway stay for good.
- Named versions share no chunks with each other.
