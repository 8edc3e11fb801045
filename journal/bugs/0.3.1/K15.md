# K15: concurrent formattings by one author were reverted only in one order

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** One author gave some words two colours at once. A revert left the colour if the winner came first in the history.

**Cause.** A trail kept only the last own value of each key.

**Fix.** It keeps all that no own edit has replaced, as it does for registers.

**Cost.** A little more memory for each stretch that was formatted.

**Test.** `TestConcurrentPaintsByOneAuthorAreTakenBackWhicheverWon`.
