# Accepted words looked different here and in the export

## The law

Export a document with its pending suggestions, and accept them all in the file. That gives the words, formatting and paragraphs that accepting them all here gives. Renumbered references are left aside.

## The problem

It failed in 5 of 38 real documents with random histories. In each, a suggestion's words had another look or paragraph style.
An export plans a suggestion on the present text. An acceptance was planned on its author's base, so that it would conflict with what they had not seen. If somebody had since made "30" bold, the file had a bold "45", and the text a plain one.

| option | verdict |
| --- | --- |
| Have the export predict the merge | No. It would decode a base for each suggestion, the answer would change once that base grew too old, and the plain "45" is the worse of the two. |
| **Accept on the newest text, if the margins prove that nobody has been beside it** | Chosen. There is then no conflict to list, and a suggestion whose base is too old already went this way. |
| Log the edit on the base, with values planned on the present | Not built. An edit's values depend only on its base, which is how its copies agree, and its writes would lose to those made since. |

The law now holds for 30 rounds of random suggestions, formatting and typing in each of 12 real files and two of our own, for suggestions that nothing touches.

## That was not enough, and was wrong

A suggestion with an edit beside it was still accepted on its base, and got the look of that version. And margins cannot prove that there is no conflict: an independent check found rivals that were missed.
Now [every acceptance is made on the newest text, and conflicts as on its base](../../decisions/acceptances.md). The law's test no longer leaves out suggestions with an edit beside them.
