# backfill-1: the copying of old IDs used a third of each reply, once only one site's were left

## How it showed
Found by the simulator: seed 310002238 of reviews, on d370568, took 33 s to converge where 30 are allowed. On later code that seed runs differently and passes, but the cause was still there.

## Cause
A wiped site copies the records of IDs one reply at a time. Each site's records had a third of a reply, even if the others had none left to send.
In that seed a reply holds 200 bytes, and one site had made most of the entries. A trace shows the last half of the time spent on replies of a single block.

## Fix
A reply's room is divided among the sites whose records it will have. With only this change on d370568, the seed converges in about 23 s.

## Test
`TestAReplyOfABackfillIsFullThoughOnlyOneSiteHasRecords`.

## Cost
None known. The largest reply is as large as before.
