# rescue-4: a zip left out ledgers older than 400 pool days

## How it showed
A tester set a retention of seven years, charged an edit, and let 401 days pass. The cluster still served that ledger. The zip lacked it, and did not say so.

## Cause
The backup went back a fixed 400 days. It also missed later dates that wrong clocks had opened.
The test found one more fault: 400 very long pool days overflowed, so one ledger came several times, under wrong names.

## Fix
It asks every shard on which dates it has charges. A neighbour that still runs 0.3 cannot say, so for its shards only the 400 days are sure until it is upgraded.

## Cost
One new call, and a look-up for each shard and date. A site that is still copying its ledger now cannot finish a zip even if it has spent nothing lately.

## Test
`TestAZipHasALedgerHoweverFarItsDayIsFromToday` and `TestAZipHasALedgerOnceThoughDaysAreVeryLong`.
