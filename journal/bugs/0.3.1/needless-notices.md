# Needless notices in the random deals (open)

45,000 replies had 226 notices. They were counted by kind, and about twenty were read.

| kind | count | what those that were read show |
| --- | --- | --- |
| the width or the merging of cells | 83 | They reject our reshaping of a table, and the survey pairs an empty or a different cell. Mostly needless. |
| the position of a note's mark | 57 | True, but of our making. A struck mark is written raised, and this file's own marks are not. |
| font, size, indent or spacing | 65 | True where they reject our change of it. Needless where two paragraphs' ends are paired by chance. |
| a link, a cross-reference or its target | 13 | True. |
| a field that never ends | 4 | True: we made a table within a link, and rejecting our row takes one of the link's markers with it. |
| margins or borders | 4 | Not read. |

**Fix.** None. Passing over a cell's width once its table has other columns would remove most of the first kind, but nothing else would then notice a column that they make too narrow to read.

**Test.** `TestRandomDealsBreakNoLaw` counts them.
