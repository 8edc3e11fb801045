# A refill that lost history

Status: stands.

## The problem

Promise 9 says that every change can be traced. Two ways to lose part of a document's history were known. The simulator had found one twice (seeds 500001003729 and 250001102117 at 91595df), and nobody had traced it.
The other had been accepted as [a limit](chunks.md#limits): a donor is destroyed while the other two sites both rely on it.

## The first: a refill gave up too soon

We printed each step of the refills in both seeds. In 250001102117, a learner at B asked A for a document's history while A was still being refilled, and then asked C, which had just been wiped.
It had now "tried both sites", so it closed its gap. The node that it was about to replace had the missing segment, but a learner cannot ask that node.
**From then on it told others that its history was whole**, so the hole spread: A was wiped later, asked only B, and had the same hole.
The other seed ends in the same way, with a donor that claims to be whole. Its trace begins with a learner that asks a site which has a gap.

So our guess was right about the line, and wrong about the harm, which we had thought stayed at one site. Reading that code again showed two more faults, which no seed had met:

- The donor's word that it is whole was taken from the *last* page. A donor that finished its own refill between two pages had added segments before the cursor.
- Two answers are not one instant. The second site can give the history to the first between them, and then be wiped.

| option | |
| --- | --- |
| Never give up | Right while only one disk is lost. After an override, all three sites may have the same gap for ever, so none would be called backfilled, and no shard could move. |
| Give up after a time | Adds a timer, and a pause of that length would still lose history. |
| Close a gap when the segments on the disk cover it | It cannot tell a hole from history that was never there, as in a store from 0.1, and still needs a rule for giving up. |
| **Give up after passes over one disk, the other site's, and the first again; a learner never does** | Chosen. The replica then has everything that any site had during the middle pass. A donor's answers carry a random number, so that a new disk is noticed. |

## The second: two sites gave up their logs

A and C commit an edit, and C does not learn of the commit. B returns, installs A's snapshot and its texts, and goes on with A. C returns, and gives up its log for a snapshot. Only A has the edit's history now, though no disk is bad.

| option | |
| --- | --- |
| C turns its log into history before it installs | It would cost no waiting. But C cannot tell which entries were kept, or which were retries. This is the difficulty that we met with texts. |
| C copies the history of just the entries that it holds | It is too late if A has been destroyed by then. |
| **Treat history as the texts are treated** | Chosen. A snapshot is installed at once only if the third site has no gap. Otherwise the history is copied first. A site with any gap keeps its log for the others. |

The rules are those that [the model](../../internal/check/model/refill) already checks, with "text" read as "text and history". We did not extend the model to the exception for a blank disk, which is a bad disk until it has no gaps.
With all sites up and whole, which is when 3 s are promised, nothing waits that did not before.

**What failed.** A site with a gap in its history may still send snapshots, which one that lacks a text may not. When a peer was wiped, what that peer could recover fell to nothing, and the donor
offered a log from a point that it had already trimmed. The receiver stopped, with "its log ends before its committed entries". The scenario `history-gap-keeps-the-log` found that at once.

The simulator's default seeds then passed, and 10 of 40,000 others never converged. A replica ignores listings from another timeline, since their numbers may mean other edits.
But a replica that copies history ahead of an install has not yet entered its snapshot's timeline. Those listings are now checked against the snapshot's (`history-from-a-new-timeline`).

## What shows it

The scenarios `bug-learner-gives-up-history` and `history-outlives-its-donor` lose history without the change: 11 of 12 edits, and 14 of 31. The three tests in `transfer/history_test.go` fail without it too.
The second scenario took five tries to write, because a site that can enter the next view learns that its entries were committed, and saves their history in time. That may be why no seed had found it.

With the change, 39,200 more seeds of the ordinary kinds and of those with large edits, reported exits, slow texts, a dry pool and two wrong clocks lost no history, and all converged.
Two of them, 302425 and 312868, failed the check that a day goes back only if two clocks were wrong together. They do so without the change too.
