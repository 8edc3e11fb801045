# word-halves: an export held half a bookmark, or a comment with no start

## How it showed

A tester of the Word fixes noticed it, and a test confirmed it: a paragraph was deleted that had one end of a range.
That test's author also found that a bookmark which began between two paragraphs was exported before the wrong one after a split, and was lost after a rewrite.

## Cause

The two markers are separate items, or lie outside the paragraphs, and nothing checked that both went out. A table that was reshaped lost the comments' markers at the head of its rows and cells.

## Fix

An export first lists the markers that it will write (`docx/ranges.go`). A comment that lacks one is anchored afresh by its range. A bookmark's lone end is left out, and its lone start gets an end in the same paragraph.
A bookmark that began between paragraphs is written where the structure has it. A half that the file itself had is left as it came.

## Tests

Those of `docx/ranges_test.go`.

## Cost

One pass over the items. If there is a half, the file's body is read once more, and for a comment the paragraphs are composed twice.
