# page-1: undo after a restore doubled words

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** After a restore, an accepted revert or a colleague's Unhide, Ctrl-Z gave "agreesagrees".

**Cause.** Undo showed a step's deleted characters again, whatever stood in their place.

**Fix.** The history now keeps what others write and delete right beside a step's characters. Before an undo or a redo, `view/obstacles.ts` looks at each place of the step. The step is declined, with its reason, if:

- words would return where others have since written, or put the same words back;
- words would return where others have deleted both neighbours, or all the rest of the line ([page-10](page-10.md));
- part of a word would return, where others have changed the rest. A second tester found that, as "140 days";
- others have changed words that it moved ([page-3](page-3.md));
- a line end would go, and so join others' new line, or a line that was not its neighbour, to another ([page-2](page-2.md)).

A declined step is given up, and counts as anyone else's work for the steps before it. So those can still be undone.

**What was tried or weighed.** Ending all steps at a restore would not have covered a revert, an Unhide or a catch-up, which does not say what it was. The first rules failed 43 of 20,000 seeds, mostly where a colleague had deleted the line end next to the step's own.

**Cost.** Such a step can no longer be undone with Ctrl-Z. The history still has what it deleted.

**Tests.** `web/browser/built-on.test.ts`, and the seeded `web/test/undo.test.ts`. That passed 100,000 seeds once.
