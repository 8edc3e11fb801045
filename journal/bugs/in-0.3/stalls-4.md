# stalls-4: a returning site's own copy takes over 3 s

**Open.** Known from the project's own documents and journal.

## How it shows
See [the earlier entry](../stalls-4.md). Its two tests on real processes show it only in some runs.

## Cause
A site cannot show a text before it has copied all its usable versions.

## Fix
[Sending the text first](../../timed-returns.md#a-last-attempt) is a prototype. Nothing new was tried, and the 30-minute outage was not run again.

## Test
`TestBugAReturningSiteCopiesOldVersionsBeforeItShowsTheText` is marked as expected to fail.
On a simulated line of 5 MB/s, a wiped site has a 3 MB text after 1.4 s. After 20 MB of rewrites, a text of that size takes 9.1 s.
