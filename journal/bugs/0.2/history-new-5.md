# history-new-5: a range's history lacked the edit that wrote it

## How it showed
Found by a tester of the core. Two edits deleted the same words and inserted beside them. The history of the first one's word listed only the second.

## Cause
The second edit leaves a mark where a rival had done its deleting. The search took the mark for a change, and worked out the range again with the length of an insert that lay beyond it.

## Fix
A mark lists its edit, and moves nothing.

## Tests
`TestARangeHasItsAuthorBesideADeletionThatARivalHadMade`.

## Cost
None.
