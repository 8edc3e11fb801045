# desk-3: Share overtook a comment's rewording

Found by a tester, in Chromium on three real nodes. 0.3 has it too.

## How it showed
She reworded an internal comment and pressed Share. One request was lost, so the old words went out.

## Cause
Each decision was sent at once, and retried by itself.

## Fix
A decision waits for earlier ones on the same comment, suggestion or conflict, also those of an earlier page.

## Cost
A Share that was pressed on the old words gets 412, and has to be pressed again.

## Tests
`web/browser/aimed.test.ts`.
