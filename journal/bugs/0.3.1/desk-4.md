# desk-4: an unsent comment stays behind when its author moves its clause (open)

Found by a tester, in Chromium on three real nodes. 0.3 has it too.

## How it showed
Offline, she commented and then cut and pasted the clause. The comment was saved on no words.

## Cause
Its offsets are of the old base, and the cut's slice lacks its range.

## Fix
Not attempted. A request that may have arrived cannot change, so the move would have to wait for the comment and then fetch its slice again.

## Cost
None.

## Tests
`web/browser/aimed.test.ts`, marked.
