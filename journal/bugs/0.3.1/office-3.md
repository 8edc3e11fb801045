# office-3 and office-11: rows that came or went broke the cells that span them

**Found by** a tester, on real nodes.

**How it showed.** "Buyer pays" spanned two rows. A new row between them, theirs or ours, ended the span. Deleting its first row gave the second to "Seller pays" above. Nothing was listed.

**Cause.** A new cell has the definition of the one that it is modelled on, so none was ever taken to be in a span. And a covered cell joins whichever is above it.

**Fix.** A definition may name the one new cell for which its span holds. A reply and `insert_row` give such definitions. `delete_row` has the next row begin the span; the words go with the deleted row.

**Cost.** One definition for each such cell. Release 0.3 reads those cells as not merged, so structure and exports can differ between nodes during an upgrade.

**Test.** `TestTheirNewRowsKeepTheCellsThatSpanThem`, `TestOurRowsComeAndGoWithinTheCellsThatSpanThem`.
