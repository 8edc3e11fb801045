# files-3: an accepted move put a colleague's note on another clause

**Found by** a tester of the fixes, on real nodes.

**How it showed.** A suggestion swapped two sections, each with the line "Reserved.". A note that was added to one meanwhile went to the other.

**Cause.** The fix of [connectors-11](connectors-11.md) paired lines by their words, in order.

**Fix.** It pairs them by their paragraphs' IDs first, and then by their neighbours.

**Cost.** None.

**Test.** `TestASuggestedMoveTellsLinesThatReadAlikeApart`.
