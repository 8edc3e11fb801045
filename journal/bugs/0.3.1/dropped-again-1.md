# dropped-again-1: a site that had just returned was dropped for its earlier outages

**Fixed.** Found by CI: `TestAResetDuringAReturnCostsLittle` took 3.5 s. We had wrongly blamed the fix of known-31.

## Cause
In a traced return of 3.6 s the text had come after 1.1 s. But the site was unsteady, and still had the arrears of its outage. So one pause of 240 ms, in a process busy with copies, had it dropped, and it took 2 s to join again.

## Fix
For its first 10 s, a process is dropped for those arrears only if it is Down at both other sites. No safety rule has changed.
Of 40 returns before, the worst took 3.6, 2.9 and 2.4 s. Of 50 after, the worst took 2.3 s. That build also dropped a site that started yet again, which failed an older test and was taken out.

## Cost
A site that limps, and also restarts every few seconds, stays a member while it is heard, unless a request waits for it. The half-alive tests pass with `-seeds 1600`. An independent check read the change, but did not run it.

## Test
`TestANewProcessThatIsBusyIsNotDroppedForTheArrearsOfEarlierOnes` fails without the fix.
