# K12: limits of the page (open)

**Found by** reading the project's own records. The editor's manual lists all four under its limits.

- What is cut in one tab and pasted in another, or after a reload, is a copy. Only the page that cut it knows that its paragraphs, notes and comments are absent. A fix has to ask the cluster, since the same clipboard may be pasted twice.
- A reload during a distant deletion deletes only the words. Their notes are listed to check.
- A row of over 12,000 characters is drawn in part.
- A printout has no headers or pictures.

None was attempted. `web/browser/kept.test.ts` has a marked test of the first.
