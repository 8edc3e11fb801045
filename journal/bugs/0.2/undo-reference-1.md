# undo-reference-1: undoing a deletion across a clause's start makes references name the clause before

## How it showed
Found by a tester of the clients. Delete from within clause 1 to just after the start of clause 2, and undo. References to clause 2 then read "1", in the clean export too.

## Cause
The bookmark stays at the join, with its first letter deleted. Undo writes an LF there. The cluster took that for a split of clause 1, and handed the bookmark to the first part.

## Fix
A patch may write an LF in the middle of a paragraph, and end where an imported paragraph's was deleted. The bookmarks of later paragraphs whose words it replaces, or which lie deleted there, now go to the start of its last line (`wasJoinedOn`).
An LF that was not imported leaves no such trace: [undo-reference-2](undo-reference-2.md).

## Tests
`TestReferencesKeepTheirClausesWhenAJoinIsUndone` tries 40 such deletions and replacements, each twice over.

## Cost
Such a patch may read all the document's bookmarks and notes. Nothing is new on disk.

The fix brought in [undo-reference-3](undo-reference-3.md).
