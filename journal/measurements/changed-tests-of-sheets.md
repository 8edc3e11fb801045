# Tests that changed with sheets

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

Someone who wrote none of the switch to sheets judged its authors' lists of changed tests against 7c3e0590. A test should be as strict as before, or else say "right, or listed" where a plain edit cannot know.
About twenty tests were compared line by line, and the names of all Go tests with those before the switch. The rest, with nearly all the editor's, were judged by their stated reasons alone. Nothing was run under load.

## Weaker, and mended

| test | what had gone wrong | now |
| --- | --- | --- |
| `TestOfTwoImportsThatWereBothKeptOneHasTheStructure`, deleted | The export took the tracked changes of an import that had lost a race in format 8 for the winner's. One had 33 paragraphs for 30. | The conversion records the losers, and their changes and comments are written as new ones, as in 0.2. The test is back, on stored imports, but for its sum of paragraphs' sources. |
| `TestSentencesAboveATableThatLosesARowStayAboveIt`, cut to one sentence | Two new sentences and one row fewer made as many lines as cells, so the sentences became cells. | New lines before whole, unchanged rows stand above the table. The test is as it was. |

Flat text cannot tell such sentences from a new first row, which is rarer, since most tables begin with a header. Behind a table a new row is likely, so lines there still go in turn.
Letting every unchanged cell keep its place would tear tables whose values move along.

## Open again

Each of these is wrong and unlisted. Its test is back, with a mark.

| bug | how its test had changed |
| --- | --- |
| `pasted-table-1` | The page heard of the colleague's table before it sent its paste. When it does not, the paste's paragraphs have IDs that the table never named. |
| `split-link-1` | The patch `2\nTax.` had become `2`. New words look like the first that they replace, even beyond a line's end. |
| `note-reference-1` | The update of references in its midst had been dropped. Both exports are right. |

## Changed on purpose

| tests | verdict |
| --- | --- |
| Notes and references after plain retyping, cutting or rewriting | Right, or listed, as designed. Their helper accepts any listed item of the kind, and not only the one in question. |
| A note whose word is deleted, with nothing in its place | It is loose and listed, so nothing vanishes. The test now also says that the clause has no note. |
| A removal beside a concurrent move; two moves at once | They follow the order of places, and are as exact as before. |
| A revert of words that were retyped to one side: five cases dropped, one moved | As designed. A revert is only a suggestion, so a person sees the doubled words. |
| The model of reverts | Its accepted reverts log what real ones do. After one that format 11 accepted, 1 seed in 1,000 proposes something again. |
| Hidden words in patches, `enter_cell`, `leave_table`, stand-ins, pauses and the dialog about losses | Their mechanisms are gone. |

## Less is tested

- Two tests of what a deletion or a replacement reads, with many items after it, have no successor in `docx`.
- `TestNewValuesStayInTheirCells` has 2,000 seeds for 5,000. Two cases in which a row becomes clauses, and five of eight reworded clauses, were not ported.
- The storm of `TestRandomEditsConvergeOnValidTables` is simpler than the old one.
