# deals-7: their new row keeps a column that we have deleted (open)

**Found by** a tester, on real nodes. Release 0.3 has it too.

**How it shows.** They add a last row while we delete the first column. Once accepted, their row has three cells and the others two. Nothing is listed.

**Cause.** An insertion guards only its neighbours, and a column's other cells are not among those.

**Fix.** None was built. The row should be outdated whether the column went before their reply or after, so it must record the columns that it was made for.

**Test.** `TestBugTheirNewRowKeepsAColumnThatWeHaveDeleted`.
