# page-12: a note's new wording went with another's removal

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Ada reworded a footnote. Bob, who still read the old words, pressed Remove, or undid the step that had added it. Her wording was nowhere.

**Cause.** A `take` named only the note, and a note's words and its place are separate registers.

**Fix.** The note is listed to check as lost, with the new words, in each of the three orders.

- If the two edits race, the rewording also states the note's place again (`Plan.HoldPlace`). By the rule for concurrent places, that beats the removal.
- If the removal comes later, its `old` says which words were read.
- If the rewording comes later, it lists the note that has gone.

An undo that would remove a note which the page shows as reworded is declined.

**Cost.** One more write in an edit that rewords a note. Every build merges it alike. A node of 0.3 that takes either edit plans it as before.

**Tests.** `web/browser/kept.test.ts`. The undo is in `built-on.test.ts`.
