# known-43: plain edits gave words and paragraphs the wrong look

This includes the part of known-18 in which a plain edit spread bold.

## How it showed

- A bold word was replaced, and then the words after it. Those became bold.
- Several paragraphs were replaced with several, or one after the other. All got the first one's properties, and a table's row became one cell.
- A cell's last `\n` was deleted, and its words joined the next cell. **This is still so.**

## Cause

The text puts new words directly after the character before them, and so ahead of every pin whose character has been deleted there. Afterwards nothing tells two replacements from one.

## Fix

The site that admits an edit can tell, from its base, and adds pins (`structure.Complete`).
A replacement that begins at a change of format leaves a stand-in for it. Each new `\n` gets the mark of the paragraph whose place it takes, unless it would inherit that anyway.
Edits that were logged without these pins read as before.

## Tests

`TestAPlainEditDoesNotSpreadFormatting` (conformance) and `TestRewrittenParagraphsKeepTheirOwnProperties` (docx) are the reproductions, unchanged.
`structure/plain_test.go` has the cases, and holds random replacements against a model. `TestBugDeletingTheEndOfACellMovesItsWordsToTheNext` is expected to fail.

## Cost

Pin kind 28 is now the stand-in, and what it held in format 9 is in kind 24. A stand-in takes about 200 bytes, and there is at most about one for each change of format.
In a generated Word contract of 3 million characters, on a busy machine, finding the pins took 56 µs for a random edit, 0.2 s for one that rewrites it all, and 0.9 s for one of 50,000 patches. A document without structure pays nothing.

## Tried and failed

**A cell's end.** The edit must be applied, its text then has one line where there were two, and the contract ends each paragraph of a cell with `\n`. So that line is one paragraph, which can lie in only one cell.
An export could cut it again at the dead mark, but would then no longer read as the agreed text, nor as the reviewer saw it. No words are lost, and a revert brings the cell back.

**Labels** in other scripts would be a further feature of Word's. In the three cases where they differ from LibreOffice's, they follow the file's own properties, which it ignores.

## Found by an independent check

**The pins were found on the shard's loop, and nobody was charged.** In a Word contract of 3 million characters, on a busy machine, that took 7 s for an edit of 300,000 patches, and 0.15 s for a patch of 13 bytes that replaces everything.
A client could repeat the latter at will, by asking for more tokens than the pool has. And an edit of 16 KB could put 1 MB of pins in a log's entry.

They are now found once for each request, in a job if that should take over 5 ms, and the time counts against the payer (`service/complete.go`). An edit that its pins make large travels as a large one.
Patches that lie close together share one reading of the text, so the 300,000 take 1.5 s. A decision waits for its text, where it went without the pins if that was busy.
In a document with structure, an `if_unchanged` request of over 8 KB is no longer decided as it is logged, and takes a round trip more.

On three real nodes, during an edit of 200,000 patches or a batch of 200 such small ones, other documents got 503 after 3.3 s. They are now answered within 0.1 s.

Tests: `service/complete_test.go`, `TestARewriteOfThousandsOfParagraphsKeepsTheirPropertiesAtEverySite` (conformance), and `TestEverySiteGivesAnEditTheSamePins` (docx).

**Still open.** Of two rival rewrites of several paragraphs, the second in the text has the right marks, but all its words can look like the last paragraph's, since an anchor has one place (`TestBugTheSecondOfTwoRivalRewritesLooksLikeTheLastParagraph`). The place is listed as a conflict.
The edit that deletes a cell's end cannot be refused either: the contract says that plain edits work on every document.

Format 8 used no pin kind above 25, and its pins of kind 24 have no data, so they read as before.
