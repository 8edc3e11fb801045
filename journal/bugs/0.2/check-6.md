# check-6: an MCP tool at a site that could not commit was answered after 6.5 s

Found by an independent check of the fixes.

## How it showed
`blackbox -seed 811935 -duration 60s`, at d1a87d5: a `rewrite` got its 503 `cut_off` after 6.53 s, where 5 are promised. Nothing was lost.

## Cause
A tool has 4 s, and tries again after a 503. But a request that reaches a replica ignored its context, deadline included, so that a client cannot free its share of a bound by hanging up.
A second attempt that began in time therefore had a full wait of its own.
Next door, suggestions, comments, decisions, titles and restores could add that wait to an earlier one, and an edit in the modes `suggest` and `if_unchanged` had no deadline at all. No run showed those.

## Fix
Those requests still ignore a hang-up, but keep their deadline, and the two modes have one. An MCP tool stops waiting when its time is up. The request that it leaves behind still counts against its credential.

## Tests
`TestAnMCPToolEndsInTimeThoughItsRequestGoesOn` and a new case in `TestRequestsOfSeveralStepsShareOneDeadline`, which both fail without the fix. `TestAnEditOutlastsItsClientButNotItsDeadline` tests only the new helper. The seed then held.

## Cost
A goroutine for each request of an MCP tool, and a timer for each of those requests. One that would have succeeded after more than 4 s now gets 503, and must be sent again.
