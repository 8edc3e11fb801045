# Listing what a conflict cannot show

**Problem.** An independent generator of whole deals broke one of four laws in 102 of 1,000 seeds: a clause signed twice or not at all, a figure that nobody wrote, a comment or a rewording lost to a move. Three rounds had fixed such cases one at a time.

| option | why not |
| --- | --- |
| A true move in the engine | A new format, every image and client, and their moves would still need pairing. |
| Footprints that reach to a word's ends | Tried crudely: 97 seeds failed against 103, and lost clauses doubled. |
| A check of each race in a job | The check of raced formatting showed what that costs. |
| Count the IDs that are on two lines | Two people who press Enter in one paragraph leave that too. |
| Make their move keep its paragraph's ID | A section's end follows the ID. A log entry names the heir instead. |
| Tie a reply's halves, and list a half | Rejecting the untracked piece of a tracked move would list an item though nothing raced. Imports do it so, since their changes must go out as they came. |
| **A short log for each paragraph** | Chosen. |

**The log** is a register with a paragraph's last six moves, cuts, comments and partly changed figures. Rival values show a race with no comparison of texts, and the entries that only one side has say what raced. A settlement asks the logs whether a rival was a move, and a revert asks whether a line that others deleted has moved. Words from an open conflict are marked in their slice with a key that is lifted as a suggestion's pins are, so an older build drops it too. No format changes: an older build ignores the registers, and lists nothing.

**Numbers.** With the same generator: 102 of 1,000 before; 6 with the logs and one suggestion for their move; 1 of 1,500 with the check of one author's own races; then 2 of 5,000, a revert within a figure and a move whose ends touch; then none of 5,000, of which 506 end with an item. About one deal in ten ends with an item, against one in a hundred. Four in five of those deals are drawn to race, and those in which nothing races list nothing.

Our own generator also draws pastes, retyped moves and second turns. It broke a law in 8 of 600 deals, all with a second reply that built on pending changes. Those are now joined or tied.

**Wrong guesses.** The check of one author first took a diff of the whole text for each stale deletion of a line, and read the line of every stale edit. That was 12% of a node at Peak on the real contract. It now asks one register whether the author has cut or moved anything since the base, and a deletion reads only its own range. We took one author's deletion and rewording for a conflict, but a deletion is no rival of its own author. That check can see only what its site has merged. We also kept apart every hunk that the sent file had, which split their move of a clause that we had moved too.
