# The check of races fell behind under load, and a revert left things behind

Status: fixed.

An independent check of [desk-14](desk-14.md) found these. [Its record](../../measurements/check-of-looks.md) has the runs.

## The checks never caught up after a cut

**The problem.** At 500 edits a second in an imported contract of a million characters, one site was cut off for 30 s. From then on To check and exports got 503 at both other sites, and after the heal at all three. They still did 20 s after the load had ended. Release 0.3.1 answered them all.

**The cause.** The cut-off site's clients go elsewhere with bases that get older, so nearly each of their edits is a race. Each race took at least three passes over the text. A pass looks into every leaf that was edited since the race, so the checks got slower as they fell behind.

**The fix.** A loss needs a painted character that was deleted, or a painted line feed whose line was changed. `text.Brushes` finds all such places in one pass for each job, and a race that has none is done. The others read a text that is measured at their base.

| | CPU seconds of a site during the cut | 503s for races |
| --- | --- | --- |
| 0.3.1 | 10 | |
| each race read | 20 | all |
| one pass over every leaf | 45% of a profile, so not run to the end | |
| one pass over the painted leaves, every 20 ms | 17 | none |
| and a rest of 40 times that pass, up to 250 ms | 12 | none |

A filter on leaves alone was not tried: with 30 s of formatting, a fifth of all edits would pass it. In 16,000 random rounds the full check was run beside the filter, and found nothing that the filter had hidden.

**Tests.** `TestARaceOfEditsThatAreFarApartReadsNothing` fails without the filter. `TestWhichEditsHaveMetAPaint` has lines of many leaves.

## An item outlasted a revert

One author formatted some words and cut them on an older base. A revert gave back the whole document, and an item on To check besides. That was new in 0.4, and broke promise 12.

The edit that lists a loss is nobody's, so no revert takes it back. Its register now has a version from before the race. A revert ends the item if every change since that version is its author's, and it first waits for open checks.
Counting the list as that author's edit lost: it may also hold what others' races have cost. `TestARevertOfBothEditsOfARaceTakesItsItemOffTheList` fails without the fix, and has the case in which the item must stay.

## A revert left one of two tables

Two `make_table`s of one line on one base, then a revert: in 7 of 12 runs the line stayed in a table. The code is that of 0.3.1.
A trail kept only the mark that the last own edit wrote. If the other edit won, the mark looked like somebody else's. It now keeps all of its own marks, and if they raced it takes back any mix of their keys. `TestARevertTakesBackTwoTablesThatWereMadeOfOneLineAtOnce` fails without that.

## A cut of one or two words

One site that did the same in turn would keep the formatting, since the clipboard has it. So that was a loss. The bound of three words was against chance matches, but a passage is followed only if the text has it nowhere else, which guards against those already. Whole words now count, however few.
Words that the text has elsewhere are still not followed: the list could not say which of them was pasted.

Deleting words and typing them again is no loss. One site that formats, deletes and types ends without the formatting too.
