# One retypes a part of the other's words, and a wording lacks a letter

Status: fixed.

**How we knew.** An independent check of [the retyping fix](retyping.md), in Chromium. She backspaces over "thirty (30)" and types "ten (10)". He selects "thirty" and types "forty".
His wording was offered as "forty (30", and the original as "thirty (30", with no `cut`. On a real node, 53 of 244 such races were inexact. The first count, 17 of 436, had been taken within one word.

**Cause.** Her first Backspace is sent at once, and the rest gather behind it. That first edit does not touch his, so it is no rival, and the cluster keeps nothing of what it deleted.

**The law.** A wording is what its side meant, or the conflict is `cut`.

| option | verdict |
| --- | --- |
| The scene keeps what a rival's author had just deleted | The right place. But a sweep knows only the spans over one leaf, so whether it kept them would depend on when it ran, and one version could have two lists. Not built. |
| Hold the first Backspace until the run ends | Every deletion is saved 0.6 s later, and a slow typist still splits the run. Not built. |
| His rival also deletes the letters that she has deleted, and the reading ignores that | He would delete characters that he never chose. Not built. |
| Say `cut` whenever a typist's side and another have different bases | In a busy document that is every conflict. Not built. |
| **A page that knows of the conflict reaches out to the rest** | Chosen, in `web/src/sync/margin.ts`. |

- Once he has typed a word, his page sends a stand-in space beside each edit of hers that his keys have not touched. Those become rivals, and the wordings are exact. His next edit deletes the space, as for any stand-in.
- A page cannot do that for its own early edits, since one author's edits are no rivals. It repeats them on the version before them. The cluster holds that quotation against its scene, and restores the letters or says `cut`.
- Words that a typist had typed in the range before the changes met belong to no side. Such a conflict is now `cut`. Before, his wording was offered without his words.

| the same 400 races, on a real node | exact | cut | inexact | two conflicts |
| --- | --- | --- | --- | --- |
| both delete and then type, before | 189 | 2 | 53 | 0 |
| after | 224 | 20 | 0 | 0 |
| one or both type first, before | 69 | 9 | 76 | 2 |
| after | 94 | 44 | 16 | 2 |

Our first draft left 2 of the 244 inexact: a page that had learnt of the conflict only from unsent keys made no claim. It now does.

**What is left.** In the last 16, the words that were typed first lie outside the conflict, or a key was stopped with a notice and its letters stay. They stand in the text whichever wording is chosen.
Someone who only deletes sends no stand-in, since their next Backspace may make it needless. We did not count those races.

## Three smaller mends

- **Two slow typists.** After a key that was stopped, a pause of 1 s counted as a look, though the other was still typing. At 1.2 s a key, the text read "4560" beside a conflict of two empty wordings.
  A pause now counts only while the place is still. Of 72 races at each of 1.1, 1.4 and 1.8 s a key, 31, 31 and 29 broke the law, and now 4, 2 and 12 do. [The rest](../../../docs/known-issues/slow-retyping.md) is open.
- **Undo after a stopped key** took back the sentence before it, which is [the same breach](last-step.md) as after a decision. A run of stopped keys is now a step that undo names.
- **The typist's mark** was `/keys/`, which a program may have in its IDs by chance. Its edits in flight would then have been read as one side. It is `/~typist/`.

**Tests.** The second test and the last of `web/browser/retyping.test.ts`, the slow typists in `web/test/retyping.test.ts`, and `wording_typist_test.go`.
