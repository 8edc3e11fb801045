# Ctrl-Z undid an earlier step in the place of the last

Status: fixed.

**How we knew.** An independent check: type a sentence, accept a suggestion elsewhere, and press Ctrl-Z. The acceptance stayed, and the sentence was deleted and saved, with no notice.

**Cause.** The text's history knew only changes to the text, and suggest mode only suggestions. Each took its own latest step for the person's last.

**The law.** Undo takes back the last step, or says that it cannot. `OtherSteps` lists every other step by the history's own count of time, and both kinds of undo ask it first.
Once the person has been told of a step, the next Ctrl-Z goes on to the one before, as it does after a step that others have built on.

| option | verdict |
| --- | --- |
| Undo the decision | A decision is made once, for all sites, and an accepted agent has been charged. To write the old words again is a new edit, and would leave the suggestion accepted. |
| Forget the history at a decision | She could no longer undo her typing at all. |
| Empty steps in the text's history | Each would end redo, and 200 cards would push her typing out. |
| Note every request that the client sends | Nothing could be forgotten, but a comment on unsaved words is sent long after it was made. |
| Undo a suggestion while Suggest is off | Redo would need one order across both modes too. The notice says how to undo it. |
| **A list beside the history** | Chosen. |

The steps are decisions on suggestions, conflicts and comments, new comments and replies, Accept all, a restore, Undo from here, the list To check, and taking in an answer. One that the cluster refuses is taken off again.
Naming a version, renaming, sharing and sending a turn are not steps: like saving a file, they change nothing in the document.

**Tests.** `web/browser/last-step.test.ts`.
