# typing-5: a conflict can give her a wording that she never wrote

**Found by** the second tester of [page-8](page-8.md), whose entry has the part that is fixed and the designs that were tried.

**How it shows.** Her first Backspace behind "30" is on its way. She deletes the "3" and types "60", while he retypes "30" as "45". The conflict is listed, but her wording is "603".
Where a rival cannot carry her words, the conflict also lacks them for one round trip.

**Cause.** Her later keys go out on a version that has his edit. The "3" has gone there, so the cluster never hears that she deleted it too. The page knows no version that has her first edit and lacks his.

**Fix.** It came [in 0.4](../0.4/retyping.md), and none before. A second rival on the older version was tried for page-8, and made a third wording. A field that names what she had seen would be ignored by a node of 0.3.

**Test.** `web/browser/unsent.test.ts`, marked. It shows the letter, and not the gap of one round trip.
