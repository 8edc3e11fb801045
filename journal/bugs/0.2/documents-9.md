# documents-9: text boxes, embedded documents and sections vanished though nobody deleted them

Found by an independent check of f9f5be0.

## How it showed

Accepting the deletion of only a paragraph's end removed its text box. Rewriting a paragraph dropped the embedded document before it, or the section that it ended.

## Cause

All three hung on the paragraph's `\n`, and went with it.

## Fix

Such an acceptance hands the paragraph's objects to the next. An export gives the section of a paragraph that is gone to the one in its place, or else the one before, and keeps what could not be shown before it (`orphans.go`).

## Tests

`TestAcceptingATrackedJoinKeepsATextBox`, `TestRewritingAParagraphKeepsWhatLayBesideIt` (conformance), `TestWhatLayBesideAParagraphOutlivesIt` (docx).

## Cost

The sections of files that a build of format 8 imported still go with their last paragraphs.

## Found by an independent check

An embedded document in a cell or a control still went with the paragraph beside it. It now stays before the paragraph that took that one's place, or else moves to the body. `TestAnEmbeddedDocumentInACellOrAControlOutlivesItsNeighbours`.
