# What was told, or only awkward

A user's pass over 0.3.1 found about thirty faults that lost nothing, but got in the way. Each has a test, in a real browser if it is the page's.

| what showed | cause | fix |
| --- | --- | --- |
| Their new clause was outdated if we had reworded the start of the next. | An insertion meets every change that it touches. | Whole paragraphs, outside tables, do not meet a change that stays within the paragraph below. |
| A notice said "these words have changed", at the top of the document. | It has no patch, and the list gave places only in patches. | The list gives `at`. The card stands there, and quotes that paragraph. |
| A refusal was behind the Send dialog. | A modal dialog covers all else. | A notice goes into the open dialog, and outlasts it. Never into the sign-in box, since it may quote the contract. |
| The Negotiation panel stood still, and two people both got "turn 2". | It counted turns when it opened. | It follows the stream, and the file is named after the turn is recorded. |
| Ctrl-B and Remove were silent in Suggest mode. | Three of five callers forgot to tell. | The formatter tells. |
| Next stopped at every outdated suggestion. | | Ours come only when nothing else is left. Theirs still count, since a turn rejects them. |
| Conflicts skipped the one at the cursor. | It looked for starts behind the cursor. | It looks from that conflict's start. |
| Find could not reach "60.3". | A computed number is not in the text. | A button goes there. It is no match, so that Replace cannot meet it. |
| A reload lost the place, and Back the search. | | The tab keeps both. The address would outlast signing out. |
| Share offered buttons that were refused. | The page guessed that whoever may edit may share. | `GET /v1/me` says `may_share`. |
| Someone who was raised did not know. | | The page asks every 5 s, if they could be, and offers to begin. |
| MCP demanded `tokens` beside a reservation. | | It does not for a model call's. |
| A second `--provider` won silently. | | The node refuses to start, unless both are the same. |
| After a restart, the chart of lag reached 555,556 h. | A node with no bound yet gives the time since 1970. | That is drawn as no answer. |

## What was not done, and why

- **Reloading by itself for someone who is raised.** A suggester's next key would change the text.
- **Making `tokens` optional beside any reservation.** A plain hold is charged what the edit declares, so forgetting it would make the work free.
- **Refusing a wall against oneself.** An administrator can have a conflict too. The page asks first: `own-wall-1`.
- **Telling every editor that a name is unknown.** Only administrators may list who has signed in: `share-slips-1`.
- **Keeping their clause pending if we reword the next one later.** The deciding site rules on that, so nodes of two releases would differ. Receiving the file again now mends it: `clause-above-1`.

A wrong guess: the notice's card was first thought to need only better words. Its test then showed that it had no place at all.
