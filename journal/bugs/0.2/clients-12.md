# clients-12: the TypeScript client reported a refusal for an edit that was then applied

Found by an independent check of f9f5be0.

## How it showed

The first attempt went unanswered and the second got 429. The first then arrived, and the caller's redo was applied and charged again.

## Cause

The client forgot the unanswered attempt, and gave the caller no ID to send again.

## Fix

Such a refusal of any write is an `Uncertain`, with the `id`. `edit` and `replace` take an `id`.

## Tests

The second test of `web/browser/library.test.ts`, which failed before the fix, and now demands the `Uncertain` and sends the edit again under its ID. "only a refusal that follows…" in `web/test/client.test.ts`.

## Cost

None.

## Found by an independent check

`isRefusal` was still true of an `Uncertain`, so a caller who went by it would redo the edit under a new ID. It is now false ("an uncertain write does not pass…" in `web/test/client.test.ts`).
The editor, which sends a write again under its ID, asks `isFinal`, and behaves as before.
