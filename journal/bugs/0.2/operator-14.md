# operator-14: two copies from version 0.1 could not catch each other up

Found by an independent check of f9f5be0.

## How it showed
Two sites each had a take of tokens in a checkpoint, which the other had not heard of, and the third site's disk was lost. After the conversion their shards stayed `recovering` for good.

## Cause
A take of 0.1 gives a counter's new total, and this build's gives its gain. The gain of a take that a checkpoint had applied could not be worked out, so the converted log began after it.
The other site then needed a snapshot, which it may not install, since that lacks its own take.

## Fix
A converted take keeps its meaning, as an op of its own that takes up to a total. A counter has one taker at a time, so every site finds the same gain.
The converted log now has every entry that is not stable, as any other log has.

## Tests
`TestTwoConvertedCopiesCatchEachOtherUp` (the reproduction, unchanged), `TestTakesOfVersion01GainTheSameFromAnyCheckpoint`,
and `TestTheLogKeepsAppliedTakesThatAnotherSiteMayLack`, which replaces a test that required the log to begin after such a take.

## Cost
One more kind of op in format 9.

## Independent check

The package's tests that run version 0.1 pass, with disks saved under load and with node groups.
