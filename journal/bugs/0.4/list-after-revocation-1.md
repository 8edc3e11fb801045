# An open list kept its titles after a revocation

Status: fixed.

An independent check left the list of documents open and revoked its reader. The titles stayed, since the list asked nothing after loading. The law is that a page shows no more than its person may now read, so a wall or a lost share broke it in the same way.

With security on, the list now asks every 5 s who its reader is. A refusal draws the editor's curtain and asks for a sign-in. It also reads the list again, and drops the rows that have gone: every 5 s for each thousand documents, so that a long list costs a node no more than a short one. Neither request is audited.

| option | why not |
| --- | --- |
| Ask only when the tab gets the focus | A list that stays on the screen would keep its titles. |
| Draw the new list whole | Rows would change places under the pointer whenever someone edits. |
| A stream, as the editor has | There is none for the list, and it would be a new route. |

A browser slows the timers of a tab in the background, to once a minute at worst. The test is in `web/browser/shut-out.test.ts`.
