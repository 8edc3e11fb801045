# title-retry-1: a title's retry got a newer version than the first attempt

## How it showed
In [an independent check](../../measurements/check-of-settings-and-exports.md), 1,220 of 14,840 retries were titles that got a newer `version`.

## Cause
The document's record kept the versions of its last 16 titles.

## Fix
The version is in the title's dedup record, and so in its row of IDs. That is on disk for good, survives refills, and is what a retry reads anyway. The document's list is gone.
Keeping the list for 24 hours would have needed a clock, and let a flood of titles put a million entries in a record that every snapshot carries.

## Tests
`TestATitlesRetryGetsTheFirstAnswerAfterManyMoreTitles` and `TestTheVersionThatAnEditMadeIsKeptWithItsID`.
