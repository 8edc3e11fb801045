# clients-new-5: words typed before one's own suggestion were saved after it

## How it showed
Found by a tester of the clients. With "30" suggested to become "45", typing "within " before it gave "45within ". Replacing the same words twice gave "4545". A pasted table also lost its caption.

## Cause
A suggestion grew only at its end, whichever side the key touched.

## Fix
Words that are typed before a suggestion go at the start of its new ones, and the cursor stays there. Typing over all of its old words replaces the new ones. A caption is pasted as a paragraph.

## Tried and failed
A separate suggestion for such words. Once its neighbour was accepted, it was outdated.

## Tests
In `web/browser/suggesting.test.ts`: "words that are typed before one's own suggestion stay before it", and "a pasted table keeps its caption".

## Cost
Those words are drawn after the struck ones, while the cursor is before them.
