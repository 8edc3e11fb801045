# documents-8: the clean export gave the other side a deleted clause's footnote, links, tasks and hidden text

Found by an independent check of f9f5be0.

## How it showed

A deleted clause's footnote moved to a new paragraph before it. A link with no words kept its address. An assigned comment stayed in a part of its own. Hidden text, custom XML and properties were kept by design (known-39).

## Cause

The clean export took out what was on a list, and kept all else. And the text after a paragraph's deletion looks just like that after its rewriting, so any new paragraph before it was taken for its replacement.

## Fix

It is now made from lists of what may go out: parts and settings (`clean.go`), and elements, attributes and fields (`sieve.go`). Any other part goes out only if something that goes out names it.
An edit that deletes imported paragraphs, and writes no `\n` in their place, is logged with a pin that says so (`structure.Strike`).

## Tests

`TestAFootnoteGoesWithItsDeletedClause`, `TestACleanExportDropsTheAddressesOfLinksThatAreGone`, `TestACleanExportDropsCommentsThatAreTasks` (conformance). `TestACleanExportHasTheAgreedWordsAndNoOthers`, `TestANoteGoesWithADeletedClauseAndStaysWithARewrittenOne` (docx). `make word` holds LibreOffice's reading against the agreed text.

## Cost

A clean export loses the file's title, protection and pictures' descriptions, and most fields become plain text. Every paragraph of it is parsed, which takes 1.1 s and not 0.55 s for a dense contract of 3 million characters. A file with relationships that cannot be read is refused. Typing a deleted paragraph again does not bring its note back.
Deletions that a build of format 8 logged have no such pin.

## Found by an independent check

The original reproductions pass. Four more ways out were found, each with a test that failed:

- A deletion that was cut otherwise than from a paragraph's start to its `\n` (`"\nOld clause."`, or from the middle of one to the middle of another) handed its notes to a neighbour, and a later join brought a deleted clause's note back. A deletion with a `\n` now names the objects that go with it, unless it comes from a file or from someone who sees them. `TestANoteGoesWithItsClauseHoweverTheDeletionIsCut`, `TestLaterEditsNeitherBringBackNorTakeAwayANote`.
- An edit or an acceptance that needed a payload had no such pins. It is now packed a second time, with them, under the same key. `TestAFootnoteGoesWithAClauseThatALargeEditDeletes`.
- Embedded documents and alternatives between paragraphs went out, though no reviewer could read them.
- So did a chart's workbook, and embedded files. `TestACleanExportHasNothingThatNoReviewerCouldRead` has both.

The cost: a clean export lacks an annex that was only embedded, and its charts cannot be edited.

A second check found that words in an object's `Fallback`, which no reviewer is shown, still went out. An object's later forms may now only repeat the words of its first (`TestAnObjectsFallbackBringsNothingIntoACleanExport`).
A picture in such a form, and words that an old shape has in an attribute, still went out unread.

## Found by a third independent check

That let out the rest of an object's copy for older programs: its own picture, shaped words, a field's code. And where the agreed text has such a copy's characters, Word showed the first form instead, whatever that was.
A clean export now has only the first form, or only those characters. Programs that do not know the first form, such as Word 2007, show nothing there.
Tests: `TestACleanExportHasOnlyThePictureThatWordShows`, and four more cases of `TestAnObjectsFallbackBringsNothingIntoACleanExport`, which now wants each word once where it wanted it twice.
