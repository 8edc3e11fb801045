# Our own file, or another deal's, passed for their wording (N4, K5, papers-11)

Status: fixed.

A reply becomes their wording, and the next turn is tracked against it. So a wrong file hides our changes from them, or shows them another deal's words.

## Our own file

After a reply and a rejection, the file of turn 1 was dropped on the page. It had the mark, gave no new changes, and the next turn did not track the rejection.

The contract gives 201 for "their .docx", and its laws hold of a file that comes back as it went. Three tests send a turn's own bytes back as its first answer, one of them on the stored samples of earlier releases, and any program that stands in for an agreeing counterparty does the same.

| option | |
| --- | --- |
| Refuse every file that we wrote | Breaks that use, which the contract allows. |
| Refuse a reply with no changes | Refuses ordinary work: they accepted everything and saved it. |
| Put a seal in every export's zip comment | Would know every export for ever. But it would name the document to outsiders, or change the bytes of a version once a turn has gone. Not built. |
| Refuse what we wrote, except a turn's own file as the first answer since that turn | Chosen. |

In the exception nothing of theirs is displaced, but a slip would still hide our changes. So `which-turn` says `ours`, and the page asks every time. The answer, the command and the next preview have a warning.

A turn's file is known by the hash that its step already has. A preview's has our mark with a turn that was never recorded, and our writer's zip header, which no editor keeps. A file with that header and no such mark is compared with the three exports of the present version. Only files that this product wrote pay for those.
**Left:** an export of an earlier version is not known. It has no mark, so the page asks about it, and it gets the warning below if its words differ.

A forced file is their wording like any other, and the test checks the turn after it.
One step of `checkAWithdrawal` gave turn 1's bytes as the answer to turn 2, which is this very fault. It now expects 422 there, and then goes on with that file saved again.

## An unmarked file

It must be taken: many firms strip properties, and some write a draft anew. Only a person knows whether it is the right one. If it also has untracked changes, its answer, the list of turns and the preview say so, until another reply comes.
The page enables its button once a box is ticked, and the command needs `--yes`. The API's turn is as before.

The count of untracked changes is of the new ones only, so the same wrong file, saved again, would have ended the warning. A step now records whether the file has any. For older steps the count is used.

Tests: `TestNoFilePassesForTheirWordingUnseen`, `TestNegotiatingFromTheCommandLine`, and `web/browser/replies.test.ts`.
