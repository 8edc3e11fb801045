# known-8: a Word file could put words under a colleague's name

Found by an independent check of f9f5be0.

## How it showed

Mallory imported a file with a tracked change by "alice" and accepted it. The passage was then by `alice`, as if her credential had written it.

## Cause

The file's names were used as they came.

## Fix

With security on, they end with ` [Word]`, which no credential's signature can. An export has them as they came. Under `--insecure` anyone may give any name, so they are left alone.

## Tests

`TestAWordFileCannotForgeAColleaguesChange` (node), `TestMarkedNamesGoOutAsTheyCame` (docx).

## Cost

With security on, clients see the mark.

## Found by an independent check

The reproduction fails on the old code and passes on the new. But an imported suggestion that had become outdated went out as a comment with the mark, which a second import would double. It now has the file's name too (`TestMarkedNamesGoOutAsTheyCame`).

## Files that were imported in format 8

Their names are in pins that never change, and have no mark. With security on it is now added when a suggestion or a comment is listed, also for the filter by author (`review/from_file.go`).
A person's request says that the decision is to add it, so the accepted words and their entry have it at every site. Tests: `TestTheAuthorOfAnOldImportIsMarkedWhenListedOrAccepted` (docx). A request has one more flag.

## What was accepted before the upgrade

The text keeps only a name for each character, and joins the file's "alice" with the colleague's words beside it. But each accepted insertion left a layer of formatting, with pins that stay with its first and last characters.
With security on, a read of passages takes the name from one of those characters, and marks that name's words between the two pins (`structure/accepted.go`). The history marks every entry whose ID begins with `word-change:`.
Tests: `TestWordsOfAnOldImportThatWereAcceptedBeforeTheUpgradeHaveTheMark` (docx), `TestAnOldImportsNamesAreMarkedInTheHistoryAndThePassages` (api).

It costs a pass over the layers' pins for each read of an imported document's passages. What the colleague of the same name typed within such an insertion gets the mark too.

The author of that fix noted that the history's filter by author, and a revert, still went by the name without the mark. So a revert of the colleague undid the file's words too.
With security on, both now go by the name that is listed (`Reader.MarkNames`). A search for a marked name also reads the blocks that have the name without it. Test: `TestAFilesUnmarkedAuthorIsSoughtAndUndoneUnderTheMark`.

An independent check found that the mark went after a restore, as it did after clearing the formatting: both cover the layer, and the next change of structure removed it as useless.
Such a layer is now kept while it has any words (`TestWordsThatWereAcceptedInFormat8KeepTheMarkUnderOtherFormatting`, in docx).

**Still open** if neither character is left to give the name (`TestBugTheMiddleOfAnInsertionThatWasAcceptedInFormat8HasNoMarkOnceBothEndsAreGone`), or if a build of format 8 had removed the layer after its formatting was cleared.
The text cannot tell then. The file's "alice" wrote "not " and both ends were deleted; or the file's "carol" did, the colleague alice retyped "ot", and both ends were deleted. Both leave the same pins and the same names, and only the first must be marked.
Marking every name between the pins would call a colleague's correction the file's. The history could tell the two apart until it expires, by a search for each such insertion at each read; that has not been built.
