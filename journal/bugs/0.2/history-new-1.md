# history-new-1: the history of a range could keep every word on its way in memory

## How it showed
An independent check asked for a range at a version that lacked a late edit, after 100 rewrites of 100 kB. The query held 29 MB, where its text had 10.

## Cause
The replay of [operator-9](operator-9.md) kept the entry of every edit, with all its words, and never purged or weighed its text. Only the request's deadline bounded it.

## Fix
It keeps only the entries' headings and the edits that made the range. Its text is purged and bounded as that of any other replay is.

## Tests
`TestADetourTakesTheMemoryOfOneText`, which failed before.

## Cost
None that was seen.
