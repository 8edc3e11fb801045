# word-new-9: a bookmark, a link or a control was lost if one of its ends lay within a tracked change

## How it showed

A tester of the clients and connectors found it. A bookmark began between a deletion and the insertion that replaced it. The clean export lacked it, so its references were broken, and a rejection lost it for good. Links and content controls went likewise.

## Cause

The import put untracked items that lay in an insertion only into that insertion, also those whose other end was in the agreed text.

## Fix

The agreed text gets a twin of each such end, which the acceptance removes (`looseEnds` in `docx/changes.go`). An export that shows the insertion leaves the twin out. What lies wholly within an insertion still goes with it.

## Tests

`TestAnUntrackedRangeThatEndsInAChangeIsThereWhateverIsDecided`, in `docx`.

## Cost

An imported suggestion's record may end with its twins. Files that an earlier build imported stay as they are.

## Left as it was

The tester also saw that a `\n` typed inside a link or a control leaves its words plain, and that an imported comment on an insertion has an empty range in the list once that is accepted, though the export anchors it rightly.
