# K16: two suggestions under one ID cannot be accepted (open)

## How it showed
The documents gave it as a limit. Its test now shows it on real nodes, as `same-id-1`.

## Cause
It follows from [disks-9](disks-9.md). An acceptance names only the ID, so nothing says which of the two the person read.

## Why it is open
To accept either would be a guess. A fix needs a new field that tells them apart, or the end of disks-9.

## Tests
`TestBugTwoSuggestionsUnderOneIDCannotBeAccepted`.
