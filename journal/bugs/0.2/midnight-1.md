# midnight-1: after a pause, a site spent yesterday's leftover

Found by an independent check of f9f5be0.

## How it showed
A site that was paused across midnight, or had slow links, charged new edits to a day that had ended up to 18 s before. It could so spend yesterday's leftover on top of today's pool.

## Cause
The gate took another site's clock to have been read when the answer arrived, however long that had been on its way.

## Fix
If two sites' clocks may be past midnight, and no other site's clock has lately been heard within half a second, the day is *overdue*. Requests that need tokens then wait for a better reading, or get 503. An ordinary midnight makes none wait.

## Tests
`TestNoEditIsChargedToADayThatEndedBeforeItWasSent` and `TestYesterdaysLeftoverIsNotSpentOnTopOfTodaysPool` (`internal/check/spending`, tag `long`), `TestAReadingThatWaitedThroughMidnightPaysForNothing` (`pool`).

## Cost
On links with a round trip of over half a second, paid requests wait for about that long at midnight. A charge can still be late by the age of a quicker reading.

## Found by an independent check
At first one slow reading was enough. So with one fast clock, two healthy sites stopped paying for the last part of each day, for as long as the third site's round trip, against promise 6.
They now go on (`TestASlowThirdSiteBesideAFastClockMakesNoDayOverdue`). With a slow clock beside a slow link, a charge can therefore be late by that link's round trip.
A second check read that change, and found nothing beyond this cost.
