# known-46: a flood shed a typist in the same document

Found by an independent check of f9f5be0.

## How it showed
While a document's rate was limited, a flood took every edit that was allowed, and a keystroke beside it got 503.

## Cause
The limit knew nothing of who had sent what.

## Fix
A payer that has offered no more than 30 edits in this second and the last may borrow a quarter of a second of its site's share, which the flood then waits for.

## Tests
`TestATypistGoesOnBesideAFlood`.

## Cost
A look-up for each edit of a document that has over 250,000 usable versions. A typist is still refused with everybody else while merging is behind.
The rest of the report could not be shown. The stop that hung may have been [groups-2](groups-2.md), and the 70 s without a link were seen once, in 0.1.
