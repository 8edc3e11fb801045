# known-5: a conflict's `original`, and a rival's `text`, are cut short

Found by an independent check of f9f5be0.

**Fixed for a long deletion and a long insert. What is left is now a stated bound,** for a long insert that has since been changed, a deletion of over 4 MiB, and very many bases. The cut is no longer silent.

## How it showed

A deletion or an insert of 96,000 characters was quoted as 65,536, and with 45 rivals on 45 bases `original` lacked 9 words. Nothing said so, and settling with such a string deleted the rest.

## Cause

A conflict kept 64 KiB of each patch, and what its earlier rivals deleted from 16 bases.

## Fix

A deletion of up to 4 MiB, which is more than the whole contract, is quoted whole. An edit of format 8 is cut as before, so that all sites agree.
A conflict that has reached any bound has `"cut": true`. The editor then does not offer to use its words, and `quillmesh conflicts` says so.

Quotes are now paid for. An edit of 46 patches on an old base could already make every node keep the whole contract again, and nothing counted that before the merge. Quotes that compress well were hardly counted afterwards either, though a sweep opens them all.
So a long deletion's quote counts in its edit's weight, a page of quotes weighs at least half its words, and a listing sets aside room for the long ones.

## Tests

`TestAConflictsOriginalHasAllOfALongDeletion` (the reproduction's first part, unchanged), `TestAConflictQuotesTheWholeContract`, `TestQuotesCountInTheWeightHoweverWellTheyCompress`,
and `TestAConflictSaysIfItsWordsAreCut`, which follows the new bound. `TestAConflictsOriginalIsWholeWithinItsBoundAndCutBeyondIt` has the many bases.

## Cost

A new field. A long deletion keeps a second copy of its words for as long as it is in the window, and is admitted as a paste of up to four times its length would be.

## Tried and failed

- **Quoting inserts whole.** Every paste then weighs double for up to seven days, rival or not. Six tests of how texts share a node's memory failed, one with the contract out of memory for a minute.
- **Keeping every base.** After 1,000,000 edits of `BenchmarkPeak` the text took 94 MB for 73, which is some gigabytes a day. The run of 3,000,000 was given up after eleven minutes.
  At Peak, with nobody settling, the contract would fill its share of memory within hours, and then refuse all edits.
- On paper: the text's own tombstones are purged at different times at each site. The history has the words, but expires, and is 503 for minutes after a refill, so one version would not have one list.

## Why `original` cannot always be whole

Conflicts that touch are one until a person settles it, and each further rival may delete words that no earlier one did. The contract bounds neither their number nor the time.
So `original`, which is one string of one answer, grows without end while edits are acknowledged: after 3,000,000 edits of `BenchmarkPeak`, 93% of the contract lay in conflicts, and 705,000 rivals came with each 250,000 edits.
A node must then cut it, or refuse the list, or refuse edits (promise 6), or pass its memory and its 5 seconds (promise 11). Any bound can be reached, and a higher one costs what is told above. It cuts, and says so.

## Found by an independent check

The fix made two new bugs, both shown on real nodes at `--memory 512MB`.

- **A document that was full of pastes refused any deletion of over 5,000 characters**, with 413, since its quote made it a large edit. Such an edit may now take a document half of the way from the limit for pastes to that for typing.
  `TestADocumentThatIsFullOfPastesTakesALongDeletion`. Repeated deletions still stop short of everybody's typing.
- **A listing passed the budget.** With 17 deletions of the whole contract, each on its own base, one conflict was 102 MB of JSON, and six listings took a node to 496 MiB. `original` now ends after 8 MiB, and so do the rivals' `deleted` together, and the conflict says that it is cut.
  The same attack then gives 17 MB and 268 MiB. `TestAConflictOfManyLongDeletionsIsListedWithinABound`.

A text of control characters is six times as long in JSON. Six such listings at once still took a node to 569 MiB under `--insecure`, which counts no answer against a credential. Twelve readers, with a credential each, took one to 526 MB.
A list that is far longer than a page now counts in the node's memory for answers until it has been sent, and those readers reach 271 MB: `TestListingsOfAConflictOfLongDeletionsStayWithinTheBudget`, which fails without that.
That count had three faults of its own: [bounds-7](bounds-7.md), [bounds-8](bounds-8.md) and [bounds-9](bounds-9.md).
The deletions alone, compressible or not, kept every node under 170 MiB, and a wiped site was refilled. A settlement gets 413 once they have filled the document.

## Long inserts

Both rivals are kept in the text, each in one piece, so a long insert needs no second copy. Its cut quote now ends with its length and two hashes, and a listing finds those words within the conflict (`text/read_back.go`).
That depends only on the version, so all sites agree. An edit of format 8 has no such seal, and is cut as before. Once somebody has changed the words, the text no longer has them, and the conflict says that it is cut.

Tests: `TestARivalsTextHasAllOfALongInsert` (conformance), which is the reproduction's second part, and `TestALongInsertIsListedWholeUntilItsWordsChange`.
A first version looked for the quote itself, and failed in a text that repeats itself, so one of the hashes is a rolling one.
It costs about 1 ns for each byte of a paste of over 64 KiB, by estimate. A listing of a document that has long quotes sets aside room for its text too, up to 8 MiB.

## Still open

`TestBugAConflictCutsALongInsertThatHasBeenChanged` shows the bound, and is expected to fail.
