# title-order-2: a title was lost to the first attempt at an earlier one

Found by a tester of the core.

## How it showed
"Draft" got 503 at a site that had just been cut off, and 200 at another. "Final" followed. When the links healed, every site showed "Draft".

## Cause
The first attempt stayed in its site's log, so it was concurrent with "Final", and of concurrent titles the first site's was shown.

## Fix
A title's rank is the number of edits in its base, which a fresh read gives. Of concurrent titles the highest is shown. "Final" has the retry in its base, and so outranks the attempt.

## Test
`TestATitleOfFormat11ThatWasLeftInDoubtDoesNotReplaceALaterOne`.

## Cost
Format 11: a byte in the title's pin, and a field in the document's record. Titles of older formats have no rank, so that they replay as they did.
