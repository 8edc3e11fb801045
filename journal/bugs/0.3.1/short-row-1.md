# short-row-1: a row that began in a later column shifted

**Found by** putting back the second round of `TestTurnsByOutsideTools` on its odd file.

**How it showed.** LibreOffice fills the room before such a row with an empty cell. That came back as a suggestion, and accepting it pushed the row's figures one column to the right.

**Cause.** Only a filler at a row's end was known. And a row kept its `gridBefore` although a cell had taken that room.

**Fix.** A filler at either end is nobody's change. A row whose room has been filled is written anew.

**turns-10.** A tester of this found that cells which they move to other columns, by changing that room, were not listed. They now get a notice.

**Cost.** None.

**Test.** `TestARowThatStopsShortKeepsItsCellsInTheirColumns`.
