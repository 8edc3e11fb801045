# page-4: settling with Original gave back only the words

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Two people retyped words that had bold, a link, a reference and a footnote. Settling with Original brought back none of those.

**Cause.** A conflict lists only words, and a settlement takes only words.

**Fix.** Before it settles with the original's words, the page finds the version before the first rival, and reads their slice. After the settlement it puts that back, as an undo would. If the slice cannot be found, it says so and asks first.

**What was tried or weighed.** A slice in the settlement itself would be one step, but a deciding site of 0.3 would have to apply it alike.

**Cost.** It is two edits. A page that is closed in the moment between them leaves only the words, as a settlement through the API still does.

**Since** [desk-2](desk-2.md), the settlement itself does this.

**Tests.** `web/browser/kept.test.ts`.
