# stalls-new-2: reads of an older version took up to 46 seconds

## How it showed
Found by a tester of the core. A short document had had 150,000 edits. One read at an old but usable version took over a second, and of 100 at once, 92 took over five, on idle cores.

## Cause
Such versions are kept in compact form. Each reader decoded them for itself, in a queue with no deadline.

## Fix
The document decodes them once for all, as it did for an edit on such a base. The readers wait for that as for any text.

## Tests
`TestAVersionInCompactFormIsDecodedOnceForAllItsReaders`.

## Cost
A reader can now do what only an editor could: have the document's merging wait for the decoding, about a second here, and keep the old versions in memory while they are in use.
