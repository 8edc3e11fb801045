# clients-2: saved words were saved again after a crash or a new sign-in

Found by an independent check of f9f5be0.

## How it showed

"EUR 150,000" became "EUR 150,0000,000" when the document was opened after the browser had been killed.

## Cause

The editor answered 409 `id_reused` by sending the same words under a new ID. A browser writes its storage late, so a crash brings back a draft whose words have been saved since.
A credential with another real name also makes the same request another content.

## Fix

- Words are never renumbered. After a 409 the editor looks for the ID in the history. If that entry inserts the same words and deletes as many, they are saved. Otherwise they are set aside for the person.
- A draft's typing keeps the ID that its own page would have given it. Later typing belongs to a new writer, so it cannot meet an ID that the lost page used.
- An edit that is refused as too large keeps its ID too, since another site may have taken an earlier attempt.
- An edit whose ID comes back in the stream with other words is set aside. It used to count as saved.

The real name is still part of an edit's content. Leaving it out would change the keys that are on disk: see [renamed-1](renamed-1.md).

## Tests

The first two tests of `web/browser/drafts.test.ts`, which failed before the fix. In `web/test/sync.test.ts`, "words whose ID is taken…" and the three after it.

## Cost

After such a 409 the page starts over, so undo is emptied and what was typed behind that edit is set aside. The person may be asked about words that are already there. A draft has a new field, `reserved`.

## Independent check

The reproductions pass unchanged. The random check crashes with older drafts, and finds doubled words with this fix taken out. A wrong match in the history would need the same page to have sent the same words under that ID, so it was judged harmless.
