# An independent check of input methods and raced cuts

It tried the fixes of [composing-1](../bugs/0.4/composing-1.md) and [common-cut-1](../bugs/0.4/common-cut-1.md). What it found of cuts is in [joined-cut-1](../bugs/0.4/joined-cut-1.md).

`web/browser/input-methods.test.ts` has the cases, in Chromium. Korean syllables with no pause, dead keys, converting again, and undo within a composition were right. No case deleted a letter that was in the text. But typed words were lost, doubled or misplaced, mostly while a composition was held, as every one is in suggest mode.

| found | cause | now |
| --- | --- | --- |
| A click on a suggestion lost the composed words. | They were put in 30 ms later, and refused as aimed at it. | They are put in before the click counts. |
| After a click elsewhere, the next key landed behind the composed words. | The click's selection was ignored. | The same. |
| When the focus left a composition that was broken off, its last letters were not saved, and others' edits were not shown. | No end is reported, so ProseMirror went on composing. | Leaving ends it. |
| A phone that took up the word it had just finished did not replace it. Autocorrect of that word doubled it, or was dropped. | The word was only in the page, so the range that was named was ignored. | A range that ends with those words replaces them, unless the text has changed under the page. |
| Autocorrect behind the cursor took the cursor back: "the x" became "thex ". | Every change puts the cursor at its end. | A cursor beyond the word stays. |
| By reading: a held correction of a word's middle left the cursor there. | The change is cut down to what differs. | It follows the word. |

## Not shown

A phone's keyboard and a check of spelling are staged with events that the test makes, so real phones, Safari and Firefox are still untried.
By reading, a phone that takes up a word within 0.6 s of a colleague's change to it writes its version beside that word. The law spares their letters, and both can be seen.
