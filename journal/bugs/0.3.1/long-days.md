# The spend report listed days that never were

Found by reading. With pool days of 1,000 days, `days=400` listed 41 of 21.

## Cause
The period was multiplied by up to 400, which overflowed.

## Fix
It steps back a day at a time. That costs nothing.

## Test
`TestSpendListsOnlyTrueDaysThoughFourHundredOfThemOverflowADuration`.
