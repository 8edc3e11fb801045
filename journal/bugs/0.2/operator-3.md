# operator-3: after one keystroke, a large document could not be read for as long as anybody retried

Found by an independent check of f9f5be0.

## How it showed
At 512 MB, a text of 36 million characters got 503 until its only client had stopped asking for 3 s.

## Cause
The old rendering was kept while room was sought for the new one, and each retry put off its expiry.

## Fix
It is dropped first.

## Tests
`TestALargeDocumentIsReadAgainAfterAKeystroke` (the reproduction).

## Cost
None.

## Independent check
By reading only. A rendering that fails after the old one was dropped leaves nothing that a later read could take for a text.
