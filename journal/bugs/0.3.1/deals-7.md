# deals-7: their new row keeps a column that we have deleted

**Found by** a tester, on real nodes. Release 0.3 has it too.

**How it shows.** They add a last row while we delete the first column. Once accepted, their row has three cells and the others two. Nothing is listed.

**Cause.** An insertion guards only its neighbours, and a column's other cells are not among those.

**Fix.** If the column went before their reply, the row is recorded as outdated. Otherwise each of its cells records that it was made for a column of the table, and the suggestion reads as outdated while no cell is in that column.

**Cost.** Reading such a suggestion looks at the paragraphs around it. It is one more property of a cell's definition, which earlier builds ignore: one of those can still accept the row.

**Test.** `TestTheirNewRowIsOutdatedOnceWeDeleteOneOfItsColumns`.
