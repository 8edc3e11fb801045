# known-43: plain edits gave words and paragraphs the wrong look

Found by an independent check of f9f5be0.

This includes the part of known-18 in which a plain edit spread bold.

## How it showed

- A bold word was replaced, and then the words after it. Those became bold.
- Several paragraphs were replaced with several, or one after the other. All got the first one's properties, and a table's row became one cell.
- A cell's last `\n` was deleted, and its words joined the next cell. That is [as the contract has it](#a-cells-end-is-no-bug).

## Cause

The text puts new words directly after the character before them, and so ahead of every pin whose character has been deleted there. Afterwards nothing tells two replacements from one.

## Fix

The site that admits an edit can tell, from its base, and adds pins (`structure.Complete`).
A replacement that begins at a change of format leaves a stand-in for it. Each new `\n` gets the mark of the paragraph whose place it takes, unless it would inherit that anyway.
Edits that were logged without these pins read as before.

## Tests

`TestAPlainEditDoesNotSpreadFormatting` (conformance) and `TestRewrittenParagraphsKeepTheirOwnProperties` (docx) are the reproductions, unchanged.
`structure/plain_test.go` has the cases, and holds random replacements against a model.

## Cost

Pin kind 28 is now the stand-in, and what it held in format 9 is in kind 24. A stand-in takes about 200 bytes, and there is at most about one for each change of format.
In a generated Word contract of 3 million characters, on a busy machine, finding the pins took 56 µs for a random edit, 0.2 s for one that rewrites it all, and 0.9 s for one of 50,000 patches. A document without structure pays nothing.

## Tried and failed

**Labels** in other scripts would be a further feature of Word's. In the three cases where they differ from LibreOffice's, they follow the file's own properties, which it ignores.

## Found by an independent check

**The pins were found on the shard's loop, and nobody was charged.** In a Word contract of 3 million characters, on a busy machine, that took 7 s for an edit of 300,000 patches, and 0.15 s for a patch of 13 bytes that replaces everything.
A client could repeat the latter at will, by asking for more tokens than the pool has. And an edit of 16 KB could put 1 MB of pins in a log's entry.

They are now found once for each request, in a job if that should take over 5 ms, and the time counts against the payer (`service/complete.go`). An edit that its pins make large travels as a large one.
Patches that lie close together share one reading of the text, so the 300,000 take 1.5 s. A decision waits for its text, where it went without the pins if that was busy.
In a document with structure, an `if_unchanged` request of over 8 KB is no longer decided as it is logged, and takes a round trip more.

On three real nodes, during an edit of 200,000 patches or a batch of 200 such small ones, other documents got 503 after 3.3 s. They are now answered within 0.1 s.

Tests: `service/complete_test.go`, `TestARewriteOfThousandsOfParagraphsKeepsTheirPropertiesAtEverySite` (conformance), and `TestEverySiteGivesAnEditTheSameValues` (docx).

Of two rival rewrites of several paragraphs, the second in the text had the right marks, but all its words could look like the last paragraph's. See below.

Format 8 used no pin kind above 25, and its pins of kind 24 have no data, so they read as before.

## Rival rewrites

An independent check found it. A rewrite's stand-ins bring its anchors forward, and an anchor held from its first stand-in on. So all of them held over the words of any rival that came next, also after a settlement had kept those.

A rewrite now leaves one more pin after its words, an end, from which those anchors are paused until their next stand-in or their own pin (`structure/pause.go`). Without a rival nothing lies in that stretch.
Texts without such pins, and so all of format 8, read as before.

`TestTheSecondOfTwoRivalRewritesKeepsItsLooks` is the reproduction, and `pause_test.go` has random rivals, their settlements, and smaller edits that meet a rewrite.
`TestNothingIsPausedWithoutARival` (removed in 23c5599a) reads random histories with and without the ends. It found two mistakes in the first version of the fix.

It costs about as many bytes again as the rewrite's stand-ins.

## Words right behind a rewrite

A tester of that fix showed what it left. A rewrite had no end if its edit had another patch right behind it, and lost it once somebody wrote there who had not yet seen the rival.

- Such a rewrite now has an end. The next patch's words come after a rival's, so the anchors that would be paused over them get a stand-in on their first character, and so do those that this patch brings forward.
- Whoever writes right behind an end takes it along, with the anchors at which their own words begin.
- A first version failed in 1 of 5,000 random histories: a replacement could part an end from those of its anchors that it did not pause. They now get a stand-in.

Tests: `TestARivalRewriteWithAPatchRightBehindItKeepsItsLooks` is the reproduction. `TestAnUnseenRivalKeepsItsLooksThoughWordsAreTypedBehindARewrite` and the random `TestRivalRewritesWithPatchesBehindThemLookAsTheirAuthorsSawThem` are new.

Each edit right behind a rewrite now writes the end again, which has about 9 bytes for each anchor. Pins are read as before, so no logged edit changes its look.
An end of over 1,000 anchors is still dropped by whoever writes there, or each keystroke could carry hundreds of kilobytes: `TestBugWordsTypedBehindAVastRewriteGiveAnUnseenRivalTheirLook` (removed in 23c5599a).
Nor is an end taken along for the anchors that a next patch has resumed. That was tried, and paused them with no rival, in 1 of about 1,400 random histories.

## A cell's end is no bug

The contract says: "The edit deletes exactly the characters that its author saw there", "Plain edits work on every document", and a plain read has "each paragraph (in a table's cell too) ended by `\n`".
So the edit cannot be refused, and `Licence\n100\n` without its first `\n` is the one paragraph `Licence100`, which can lie in only one cell. An export that kept two cells would read as `Licence\n100\n`, which is not the agreed text.

The old test wanted just that, and so could pass only by breaking the contract. `TestDeletingTheEndOfACellJoinsItToTheNextUntilThatIsPutBack` takes its place: the export reads as the text, the words keep their look, and typing the `\n` again brings the cell back.
