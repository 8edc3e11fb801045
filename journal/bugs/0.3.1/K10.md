# K10: a plain edit guesses structure

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** Lines that are inserted at a table's start do not become cells of their own, though they may be meant as a new first row. Nothing is listed.

**Cause.** Flat text does not say which was meant.

**Fix.** Two new paragraphs in the first cell and a new first row are the very same patch, so no rule can place both rightly. They go into the first cell as before.
If they would just fill rows of a table with several columns, they are now listed as `in_cell`.

**Cost.** Such lines hold up a clean export until they are confirmed. An earlier build does not list those that it takes. No format changes.

**Test.** `TestLinesThatCouldBeANewFirstRowAreListed`.
