# An agent's comment went out, and nobody could withdraw it

Status: fixed. Listed as N12.

## How it showed
An agent that could only suggest posted a comment with `"external": true`. It went out with the next turn, though the agent had been revoked. An editor and an administrator got 403 when they tried to withdraw it.

## Fix
`Amendment.permitOn` says who may do what. The API refuses an agent's `external` at the node that took the request, so that holds while the document's host is an older build.

**Comments that are already stored.** We weighed a conversion, a warning in the Send dialog, and a rule at reading. A conversion misses what a node of 0.3 takes during the upgrade. A warning misses a plain export.
So `applyTo` lists an agent's remark as internal whatever was stored. That needs no new format. The cost is that a thread which an agent began, and which has been sent, is left out of later turns, as if it had been withdrawn.

**A person cannot share an agent's comment.** The contract still keeps that to the author. It would also need a record of who shared it, since the agent could reword it afterwards.

**A comment from a file** can be made internal too, since an import may bring our own. It has no author, so one slip would have kept the other side's thread out of every later turn. Any person may therefore share it again, unless it came as internal, or a first draft made it ours.

**Keys.** A change's ID was unique only among its author's. Two editors who both named theirs `1` would have had the second pass for a retry, and the comment stay external. Others' keys now begin with their names.

## Tests
`TestOnlyAPersonSharesACommentAndAnyEditorCanWithdrawOne`, `TestAnAgentsRemarkIsInternalWhateverWasStored`, and one in `web/browser/comments.test.ts`.
