# Writing notes, links and cross-references

Status: stands.

## The problem
A trial of the editor found that four of a lawyer's six daily tasks could not be done: adding or editing a footnote, a cross-reference or a link. Replace all left the old term in the notes.
The options below were reasoned about, and only the chosen ones were built. Nothing was timed, since none of this is on the path of a plain edit.

## Links and references never change
A new address or a new clause makes a new range. Undo, revert, restore and suggestions already handle looks, so they needed nothing more.
Changing the content in place would have needed a second kind of undo, and two concurrent addresses would have left one unseen. Now the words have two links, and that is listed.

Both go out as fields with three markers. A `hyperlink` element cannot lie within a tracked insertion, and needs a relationship.

## A note's words
| option | |
| --- | --- |
| a merged text for each note | merges keystrokes, but needs versions, watches and history for thousands of small texts |
| a register for each change, merged on reading | a second merge algorithm, for an event that is rare |
| **one register, with the losing wordings listed** | chosen. Two concurrent edits of different words are listed although they could have been merged |

A later edit carries the losing wordings along. Without that it would have cleared them before anybody had looked.

An edit sends the whole wording, and the cluster finds the words that differ. For undo, it keeps the content before each edit under the fingerprint of the one after. So a note that is given its former words has its references, and the other side's pending changes, again.
Having the page hold each note's slice would have done the same, but it would have had to fetch them all for Replace all.

## Export
Writing a reworded note afresh would lose its italics, links and pictures, which the sheet does not hold. So the export compares the file's note with the wanted words, writes the differences as tracked changes, and accepts those.
Accepting already knew how to join paragraphs and to drop an emptied link, and a turn of a negotiation needs the tracked form anyway.

The law is tested on random work in the real files: importing any export gives the notes, links and references that a reader saw.

## Typed references
One real agreement has 51 typed references and no fields. Making them all fields at the import would change a file that nobody has touched, on a guess. So they stay words, and the import records which clauses each number named.
That record is by number and caption, and not by place, so it outlives moves and rewrites. Its price is that a right number which is typed later can be listed, until somebody confirms it.
With every clause of the two Common Paper agreements that have captions renumbered, all 69 captioned references went wrong, were listed, and were right again once made live.
