# revision-twice-1: a file had one revision ID twice

Status: fixed.

**Cause.** An export numbers its tracked changes from the greatest ID of the imported file. The import counted only the changes that became suggestions. The firm's copy can have one of our IDs on any other, such as a change of formatting in a text box.

**Fix.** The import counts every change whose author it notes. A document that was imported before keeps its count.

**Test.** `TestAnExportCountsOnFromEveryRevisionOfItsFile`, and seed 8 of `TestOnlyWhatWasMeantGoesOutHoweverOftenTheFirmsCopyIsImported` under `make word`.
