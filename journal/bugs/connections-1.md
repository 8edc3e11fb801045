# connections-1: connections are not counted against the budget of memory (open)

## How it showed
The author of the fix of [stalls-6](stalls-6.md#cost) saw a node of 256 MB reach 460 while 100,000 requests were retried, on three crowded cores. That was put down to the machine.
The author of the fix of [stalls-new-3](stalls-new-3.md) then showed that it needs no load: a stranger who opened 8,000 connections, each with 15 KB of unfinished header, took such a node to 411 MB. With finished requests it was 207.

## Cause
A connection takes some tens of kilobytes that no share counts. Their number is bounded by the limit on open files, and the strangers' by 8,192, whatever the budget.

## Not tried
The strangers' slots could follow the budget. That leaves clients with credentials, and nodes with `--insecure`.
To count every connection would leave a node of 256 MB room for about a thousand, and needs a rule for who waits when a site's clients all move to another.

## Test
`TestBugConnectionsAreNotCountedInTheBudget` (tag `long`).
