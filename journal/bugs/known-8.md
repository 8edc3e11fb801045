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

**Still open** for what was accepted before the upgrade (`TestBugWordsOfAnOldImportThatWereAcceptedBeforeTheUpgradeHaveNoMark`). The text keeps only a name for each character, and joins the file's "alice" with the colleague's words beside it, so its passages cannot be told apart.
The history's entry still has its ID, which begins with `word-change:`. That of a rejected change has the name as it was imported.
