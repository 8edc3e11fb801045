# stalls-new-2: reads of an older version took up to 46 seconds

## How it showed
Found by a tester of the core. A short document had had 150,000 edits. One read at an old but usable version took over a second, and of 100 at once, 92 took over five, on idle cores.

## Cause
Such versions are kept in compact form. Each reader decoded them for itself, in a queue with no deadline.

## Fix
Readers that come together share one decoding, apart from the document. If one needs a newer version than the decoding under way has, the document decodes them once for all, as for an edit on such a base.

## Tried and failed
To have the document decode them for every reader. A tester of that fix ran 12 such documents in 256 MiB: they pushed each other out of memory, and a few readers of old versions got plain edits 503.

## Tests
`TestAVersionInCompactFormIsDecodedOnceForAllItsReaders`.

## Cost
A crowd that asks for the changes since an old version can have the document's merging wait for the decoding, about a second here.

In that tester's run, four readers now get no edit refused. Twenty still got 2 of 571 refused, on a crowded machine, and took the node to 277 MB, as before the first fix. Decodings were not counted against `--memory`, and those of different documents still queued: see [stalls-new-3](stalls-new-3.md).
