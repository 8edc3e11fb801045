# stalls-1: under steady load the contract was pushed out of memory, and stayed out at all three sites

Found by an independent check of f9f5be0.

## How it showed
With 41 busy documents at 512 MB, or 101 at 8 GiB, the contract answered 503 for as long as the others were in use.

## Cause
A text in use gave way to any lighter one, and its own load could push out only idle or heavier ones.

## Fix
Texts in use take turns (`document/room.go`). Any wanted load may push them out, the lightest first, and loads get room in the order in which they asked. A text stays for a second after its load.
Large texts leave first only while together they have over five eighths of the share, so one contract stays, and a few huge documents take turns only with each other.
Replays of history, which cannot be made to leave, count against loads for a quarter of the share at most.

A load or merge that failed was also never tried again while its document was in use. It now is, after a minute.

## Tests
`TestTheContractIsNeverShutOutOfMemory` (the reproduction; tag `long`). `TestNoTextInUseStaysOutOfMemory`, `TestHugeTextsTakeTurnsOnlyWithEachOther`, `TestAHugeTextThatCannotGetInKeepsNoOtherOut`, `TestAReplayOfHistoryKeepsNoTextOut` and `TestALoadThatFailedIsTriedAgainThoughItsDocumentIsNeverIdle`.

## Cost
Old versions are still kept decoded, so a node whose texts do not fit keeps loading the lightest. Their requests wait for that, and at several times the share some get 503. A small text can now wait a second for a heavier one that was just loaded.
While a client waits for a large history, texts and replays together can take one and a half times the share.

## Found by an independent check
Since [stalls-6](stalls-6.md) a text can weigh over three quarters of the share. Beside a replay it then fitted only if no other text was there at all, and tiny ones kept slipping past it.
With two of those in use it stayed out for 39 s of a share of 4 MB, and for longer of a larger one. Replays now count for no more than leaves room for that text, and a sixteenth of the share beside it.
The test is `TestAReplayOfHistoryKeepsNotEvenTheHeaviestTextOut`.
