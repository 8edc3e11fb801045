# comment-notice: after a reload, nobody was told of a comment that they had begun

**Found by** our own check of the fix that keeps a comment's draft.

**How it showed.** She began a comment, its words changed, and she reloaded. The draft was kept, but neither its box nor the notice showed.

**Cause.** The notice was shown while the editor's parts started. The editor then replaced the whole page, and the notice with it.

**Fix.** The editor keeps any notice when it takes the page.

**Cost.** None.

**Test.** `web/browser/aimed.test.ts`, "after a reload she is told…", which failed before the fix.
