# A counter landed in the wrong cell, and its box changed spaces (counsel-5, counsel-6)

Status: fixed.

## In the wrong cell

A counter accepted their change in a plan, and then rewrote their new words. If they had deleted a row or a clause there were no such words, and no line to hold ours. So ours went to the start of whatever followed.

**The law:** our words stand in lines that one side has written for them. If their change takes away line ends and our words keep more than theirs, only the agreed text knows those lines. It is then reworded, by the rule for plain edits.

| tried | result |
| --- | --- |
| Accept, then insert, as before | 340 of the 400 seeds gave a wrong cell or level. |
| Reword the agreed text whenever their change deletes a line end | Not built. It would lose the looks and notes of their new words where they replace one clause by another, which worked. |
| Reword it only if we keep more line ends than they do | No seed is wrong. Chosen. |

The rule is given the whole passage, and the edit has only the words that differ. So the words that we keep are the same characters as before.

A second way into the next cell was a `text` without its last line end: "Rent, twelve" ran into the next row's "Tax". The page used to hide that by adding white space, and the API took it literally.
Nobody means that join, so a counter to whole paragraphs now keeps their end, or their leading one where Word tracked them that way. The cost is that a counter cannot join such a paragraph to the next.

Tests: `TestACounterToDeletedRowsAndClausesStandsInTheirCellsAndLevels` compares each counter with an import of the wanted file, over tables of one to three columns, cells of several paragraphs and three levels. A counter keeps all the blocks or only some. Where it keeps only some, each paragraph keeps most of its words, since nothing else can say which block is meant.
`TestACounterNeverRunsIntoTheParagraphBesideIt` has the edges, and `checkACounterToADeletedRow` goes through a reply.

## The box

It trimmed our words and put their spaces around them. For their "s" in "fees", our " and tax" gave "feeand tax". For their " and costs", our ", with tax," gave "rent , with tax,".
No rule can tell which spaces were meant, so the box now begins with their words as they are, sends just what was typed, and shows the sentence as it will read. Test: `web/browser/replies.test.ts`.
