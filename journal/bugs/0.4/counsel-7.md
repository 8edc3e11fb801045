# counsel-7: a clause above a table went into its first cell

Status: fixed.

**Cause.** One offset is both before a table and at the start of its first cell. `add_paragraphs` and `move` took the cell, and said nothing.

**Options.** Always putting such paragraphs above the table would be wrong for a person who pastes into the first cell, and the request is the same. So they are listed as `in_cell`, which stops a turn until `place` or `confirm` settles it.
A first version listed only paragraphs that came from no container at all, and so missed those of a content control. It now asks whether they came from a table.

**Test.** `TestAClauseThatIsPutAtATablesStartIsListedAndCanBePlacedAboveIt`: both tools, in all three modes.
