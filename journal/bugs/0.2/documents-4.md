# documents-4: an accepted footnote was empty in the clean export

Found by an independent check of f9f5be0.

## How it showed

A footnote that was added with changes tracked had its words in an insertion of their own. No reviewer saw them, and after acceptance the clean export had an empty note.

## Cause

Every insertion within a note, or a comment, was taken as rejected.

## Fix

Where a note's reference is an insertion, its author's changes within the note are decided with it, and the suggestion's `reason` quotes the note. A comment is read with its insertions.

## Tests

`TestAnAcceptedFootnoteHasItsWords` (conformance), `TestACleanExportHasTheAgreedWordsAndNoOthers` (docx).

## Cost

None. Other tracked changes within notes still cannot be decided, and are reported in `kept`.

## Independent check

The reproduction passes unchanged, and its replacement is as strict. For a document that a build of format 8 imported, see [word-new-1](word-new-1.md).
