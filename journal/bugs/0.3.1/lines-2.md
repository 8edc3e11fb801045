# lines-2: a header in two pieces got its connection closed

Found by a tester of [K36](K36.md)'s fix, which caused it.

## How it showed
At 256 MB, 200 used TLS connections each sent a header of 2 KB in two pieces, and 79 were closed with no answer.

## Cause
Each was counted as if all that it had ever sent, up to 36 KB, might have been read ahead.

## Fix
Once `net/http` has had to wait for a header's first bytes, only what came with the request before can be left over.

## Cost
None. A header in pieces that follows a large request still counts for more than it takes.

## Test
`TestAHeaderInTwoPiecesDoesNotCountForAllThatItsConnectionHasCarried`.
