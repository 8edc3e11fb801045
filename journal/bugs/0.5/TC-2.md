# A merged cell joined the wrong span

Status: fixed. Found by an independent check.

**How it showed.** The row that began a span was deleted or moved, and the next row's fee was signed under the other party.

**Cause.** A covered cell says only that it continues the cell above, and only `delete_row` parted it.

**Fix.** Any edit that removes or pastes rows beside such cells parts those that would join another span, and lists each row that has lost its top.

**Test.** `TestAMergedCellJoinsNoOtherSpanWhenRowsGoOrMove`.

**Cost.** Such an edit goes through the document's paragraphs twice.
