# first-composition: a composition that began in a page's first moments was not saved until it ended

Status: fixed.

**How it showed.** A whole run of the tests failed by chance: in `composing-law.test.ts`, the cluster never got an input method's first letters. With the browser slowed three to seven times, it showed in 4 of about 50 tries.

**Cause.** A session sends nothing until it has heard its stream's first status. Events wait while an input method composes, so that the view stays still, and the status waited with them. The letters were in the draft, and the page said "Saving…", so nothing was lost.

**Fix.** Statuses that follow no change are taken at once, since they change no view. It costs nothing.

**Test.** "a composition that begins before the page has heard from its site is saved as it goes", which holds the stream back until the composition has begun.

**The same run's other failure was the test's.** `shut-out.test.ts` pressed its first key once the title was shown. The title and the text are fetched side by side, so the key could come before the editor. It now waits for both. We found that by reading, and did not stage it.
We first blamed ProseMirror's timer after a focus, which used to undo a key's move. Our version no longer does.

## What starving the browser's tests showed

All 58 files ran twice, six at a time on four cores.

| test | cause | what changed |
| --- | --- | --- |
| `built-on` | After 1.5 s a page shows its words without their structure, and the test opened the table's menu then. We found that by reading. | The page says that it is busy until its structure is drawn, and every test waits for that. |
| `failover`, `presses`, `retyping` | They judge times: 2.5 s of silence, a press within 400 ms, a watch that never breaks. | They declare more cores. No test changed. |
