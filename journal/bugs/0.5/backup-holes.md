# A large Word file, or a silent connection, made a hole in the backups

Status: fixed. Found by an independent check, as operator-4 and SPECS-3.

## How it showed
The last 25 s were lost, where 10 are promised.

## Cause
The tap dropped any batch beyond its limit, at all three sites at once. A request waited 30 s, and its retry took another dead connection.

## Fix
The tap has 36 MB more for large batches, so a node may use up to 72 MB more while it ships one. A request with no answer after 2 s, and a second for each megabyte, is also sent over a new connection.

## Tests
`TestTheLargestWordFileMakesNoHole`, `TestARequestOnASilentConnectionIsSentAgainBeforeItIsGivenUp`.
