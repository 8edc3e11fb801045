# K12: limits of the page (one part fixed)

**Found by** reading the project's own records. The editor's manual lists what is left under its limits.

## Fixed: a cut that is pasted after a reload

**How it showed.** The clause was pasted as a copy, and its comment stayed behind on no words.

**Cause.** Only the page that cut it knew that its paragraphs, notes and comments were absent.

**Fix.** A page leaves the IDs of an unpasted cut to its tab's next page. Someone may have brought the clause back meanwhile, so the first paste looks at the whole text, with any unsaved changes. It is a move only if none of the IDs is there.

**Cost.** That one paste fetches the whole structure of a long document, as printing does. If the page is offline and lacks that, it pastes a copy.

**Tests.** `web/browser/kept.test.ts`: a short and a long text, which failed before the fix, and a clause that someone has brought back.

## Open

- What is cut in one tab and pasted in another is a copy. That file has its marked test. The same check in the second tab was weighed and not built: the first would still take the clause for absent, and its own paste could take the notes from the other's.
- A reload during a distant deletion deletes only the words. Their notes are listed to check. Not attempted.
- A row of over 12,000 characters is drawn in part. Not attempted: each key lays out all that is drawn, and one row can hold a whole contract.
- A printout has no headers or pictures. Not attempted: the page draws neither, anywhere.
