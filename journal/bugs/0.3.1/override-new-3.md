# override-new-3: an override whose first view change failed was finished as none

## How it showed
On crowded cores, a test once never saw its override end in whole copies. We found this cause by reading, and staged it in the simulator with that very symptom. Whether it was that run's cause is not known.

## Cause
The promise of an override makes its two sites the voters. If that view change failed, the next one passed the rules by itself. It began no timeline, so the pool was not checked, and the IDs that had been given up were awaited for ever. A replica that can write heeds no further override.

## Fix
A proposal that relies on voters from a later era than any participant's view is an override.

## Cost
None. A proposer of 0.3 still has the bug.

## Test
The scenario `override-whose-first-try-fails`.
