# History from the log

Status: stands.

**Problem.** An entry had offsets and lengths, and not the words that it deleted. So every list of changes waited for [the index](history-index.md), which replays the whole document: 90 s after a refill.

## The entry

| section | where | |
| --- | --- | --- |
| what it deleted | a *fact* | Up to 4,096 characters and 256 patches, all or nothing. Beyond that only the index has the words: a tiny request on an old base could otherwise log a whole document, again and again. |
| who asked for an acceptance | a fact | It was in a pin, which only a text has. |
| `Before` | the body | What it replaced of the structure. It may be large, and a large body travels ahead of its entry. |

Facts are added by the site that logs an edit, after its key is known, so copies may differ in them and no merge reads them. At Peak an edit sends 13% more bytes, and syncs 20% more.

## Listing

The agreed order is defined forwards, and a list goes backwards. From any version that a site held, the order may take some edits too soon. But once it comes to an edit that is stamped later than all of that version's, it has taken just what the true order has.
Each segment knows a time that none of its edits is later than. So a list orders the last segment or two, keeps what is sure, and goes on from there. Once a page is full it reads on a little, for earlier copies of its edits and for what its accepted suggestions cost.

The index is still quicker for an author who is rare, so the log is read only while that is more than one job behind. `TestTheLogAndTheIndexGiveOneListForEachVersion` compares the two, with clocks that differ.
After a flood of 400,000 edits, with Peak running on the same 8 cores, a site's first page of the whole list took at most 96 and 53 ms in two runs of `bench history`, against 27 s in one of release 0.2. Its first page of a clause then took 22 s.
In the 10 s after the flood, the acknowledgement's p99 was 123 and 47 ms above the floor, against 14, and the flood's peak of memory 1.4 GB, against 1.0. The builds differ in more than this, and we have not found the cause. We have not timed it on a refilled node.

**The second text stayed,** until [the index read the first](history-from-the-text.md). A range's history and a revert need each edit's effect in the agreed order. An entry's offsets refer to its base, and only a merge turns one into the other.

## Runs of typing

The editor joined keystrokes only if no other entry lay between them, so two people typing made 50 cards of "e" and "fic". It could not do better, since entries do not say where they are.
The search now takes each open run back through the effects, as it does a range, and joins an earlier keystroke of its author's that touches it. The index keeps the rest of the words on either side of a keystroke.
It is asked for with `runs=true`, because a program that traces an edit looks for its ID.
