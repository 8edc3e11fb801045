# K4: a table at the end of a cell left an empty paragraph

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** We made a table of a cell's last paragraph. With our change rejected, the sent file had an empty paragraph that theirs lacked.

**Cause.** Word needs a paragraph behind a table, and keeps a cell's last one whatever is decided.

**Fix.** That paragraph now serves as the last of the wording which lacks the table, and has its words (`shareLastEnd`).
A table that they add is left as their own file had it: passing words over it would show a change that they never made.

**Cost.** Where the words above the table stay, they are tracked as moved behind it.

**Test.** `TestATableThatComesOrGoesAtTheEndOfACellLeavesNoEmptyParagraph`. Word itself was not tried.
