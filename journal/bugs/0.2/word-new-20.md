# word-new-20: a deleted clause that is put back has lost its bookmark

## How it showed

An independent check of the fix of [word-new-4](word-new-4.md) found it. A clause was deleted with the `\n` before it, and then typed again or reverted. References to it name nothing, and go out as they read. Before that fix they followed it again, but while it was deleted they named the wrong clause, which was worse.

## Cause

The deletion cuts the bookmark for good. Its end is still exported.

## Fix

The deletion leaves a memento: the clause's fingerprint, and its items with their offsets. A patch that writes those words as a whole paragraph uses it up, and pins copies, as for [word-new-21](word-new-21.md). So notes and links come back too.
A short clause must come back in its very place, or "Not used." typed elsewhere would bring a deleted note into the clean export.

## Tests

`TestAClauseThatIsPutBackHasItsBookmarkAndItsNote` and `TestCommonWordsElsewhereDoNotBringBackADeletedNote`, in `docx`.

## A bug in the fix

A memento also takes a note that an earlier edit had left at the clause's start. A tester's random suggestions showed that the export's tracked deletion kept that one. It now reads the memento too (`TestASuggestionThatDeletesAClauseShowsEveryNoteOfItAsDeleted`).

## Cost

A pin for each deleted clause that has items, and a search for those around each patch that writes a whole paragraph.
A clause that an earlier build deleted has no memento, and one that is typed again a key at a time is not recognised.
