# bounds-5: the events of a model's stream were not counted

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
By reading: each open call could hold several copies of an event of 32 MB. It needs a provider that sends such events.

## Cause
Only whole answers were counted.

## Fix
An event of over 8 KB counts four times against its agent, in answers, until the call ends. If there is no room the stream ends with an error.

## Tests
`TestAStreamEndsAtAnEventForWhichThereIsNoMemory`.

## Cost
Such a call is charged in full, as is one whose whole answer does not fit.
