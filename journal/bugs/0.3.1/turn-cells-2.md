# turn-cells-2: a table that both sides changed over several rounds came out wrong (partly fixed)

**Found by** the project's random negotiations over a table. With reply-again-1, 26 of 3,000 failed in release 0.3.

**How it showed.** The sent file, or the text once all was accepted, had a wrong cell, line break or word.

**Cause.** Here a paragraph's end says which cell it is in, so words go wherever the next end is. Word keeps the last end of a cell, and joins no words across a cell's edge.
The laws held by construction for our lines, but not for the file that was written from them. Nothing checked either.

**Fix.**

- A turn's lines are fitted to Word's rules (`send_cells.go`). No cell that stays has a tracked last end, so it no longer matters how an editor reads one.
- They are then checked three ways: ours against the agreed text, theirs against their wording, and all accepted against what accepting gives here. A change of theirs at a place that fails is left out, and named as one in a moved clause is: 409 until it is decided, or the turn is forced.
- A reply checks that each two ends which it keeps lie alike in both files (`reply_cells.go`). Where they do not, it replaces whole paragraphs, and the reason says so.
- The ranks of changes and objects that touch now rise along the text (`reply_order.go`), and an acceptance leaves the objects among its old words before its new ones, as the file shows them.

Random deals then found these too:

| | |
| --- | --- |
| two crashes of a reply | A decision could leave words behind the last end, which the comparison ignored. And the search for formatting could meet an end where it expected words; that one is only guarded against. |
| a deleted row's hunk moved on by one end, into another cell | It now moves only within a cell. |
| an empty cell passed for LibreOffice's filler | A filler must end its row, and a turn leaves one out only if LibreOffice saved their file. |
| a marker behind the last line break made a paragraph | It joins the one above. |
| two notes at one place changed places | Their sides had ranked them, and an insertion sorted them by rank alone. |
| their change at a note's start was outdated | The space behind the note's number passed for a change of ours. |

**Options that lost.** Reading each sent file back caught 3 of 5 broken files, and objected to 5 of 197 good negotiations. Checking the lines needs no second reading.
Storing each cell's ID with the turn would have mended none of the traced seeds. Guarding a deletion's whole cell would have let their own neighbouring changes outdate it.

**Cost.** A turn with a table and a pending paragraph of theirs builds two more drafts; that was not timed. Some turns are refused that went out wrong before. A reply may state an object's place again. No format changes.

**Left.** [turn-edges-1](turn-edges-1.md), which has the counts.

**Test.** `TestTheLawsOfANegotiationHoldInATable` has the old seeds, and `TestTheDealsThatOnceBrokeALawKeepThemAll` the new ones.
`TestRandomDealsBreakNoLaw` plays five rounds over tables, notes, fields, references and moves, and judges each file with a reader that shares no code with the product. `-deals` and `-first-deal` play more.
It puts no table within another. `TestOurNoteWithinTheirReplacementEndsWhereTheFileShowsIt` has a tester's case.
