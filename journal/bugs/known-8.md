# known-8: a Word file could put words under a colleague's name

## How it showed

Mallory imported a file with a tracked change by "alice" and accepted it. The passage was then by `alice`, as if her credential had written it.

## Cause

The file's names were used as they came.

## Fix

With security on, they end with ` [Word]`, which no credential's signature can. An export has them as they came. Under `--insecure` anyone may give any name, so they are left alone.

## Tests

`TestAWordFileCannotForgeAColleaguesChange` (node), `TestMarkedNamesGoOutAsTheyCame` (docx).

## Cost

With security on, clients see the mark. Names that a build of format 8 imported have none, which is still open (`TestBugTheAuthorOfAnOldImportHasNoMark`): they are in pins and entries that never change, so every reader would have to add it.

## Found by an independent check

The reproduction fails on the old code and passes on the new. But an imported suggestion that had become outdated went out as a comment with the mark, which a second import would double. It now has the file's name too (`TestMarkedNamesGoOutAsTheyCame`).
