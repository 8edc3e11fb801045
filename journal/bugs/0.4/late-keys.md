# The random check blamed a rival for a letter that had just gone

Status: fixed.

Twice on a crowded machine, `web/browser/random.test.ts` said that a rival had deleted a letter that its author never chose.

| what the log has | the rival deleted |
| --- | --- |
| An agent puts 伵伶 for 产亨 in 乮产亨. 0.5 s later Ada presses Delete twice before 乮. | 乮产 |
| An agent puts 伋伌 for 亾. 0.1 s later Bo selects across that place, and then presses Delete. | the selection as it was, with 亾 and without 伋伌 |

We first suspected an offset carried wrongly. But each is exactly the letter that had been drawn at that place, and the agent had deleted it already.
That is the rule of [retyping](retyping.md): for 0.6 s a key acts on the text as its author knew it, spares the new words, and tells the cluster what it was aimed at.
Promise 7 holds: the person saw that letter, and no character left the text by it. The witness knew only the page as drawn at the instant of the key, so its record was wrong for these keys.

| option | verdict |
| --- | --- |
| The page sends no such rival | That brings back "6450" with no conflict. |
| The ledger excuses every rival | A rival with a wrong offset would pass. |
| The ledger excuses any letter that has gone | A wrong offset among gone letters would pass. |
| **The witness also notes what each key would have found in its recent drawings** | Chosen. It still knows nothing of the page's code. |

Such a late aim is kept apart from a choice. It excuses a deletion only if an earlier entry of the history has deleted that letter, and nothing has put it back. It never counts against a loss.
So for every letter that is in the text, the check is as it was. `web/browser/late-keys.test.ts` stages both cases, shows that the old record blames them, and holds the ledger to those limits.
The first draft counted letters that the person had just deleted themselves, and so fell short of a run of Backspaces beside them. They are now left out of the drawings.

## Seen once, and not explained

With a shorter text and agents that always replace, twice as often, one of 12 runs lost letters in another way. It was a Word document on a starved machine, at seed 30.
Ada's suggestion of four letters was accepted 0.1 s before Bo selected across a paragraph's end, without them. He composed 0.5 s later.
His ordinary edit, not a rival, then deleted those four letters, and kept the input method's first "k" before the finished words. So the composition had been broken off.
An edit or an accepted suggestion within such a selection, followed by composing, spared the words in all 8 staged cases. [It was followed up later](composing-1.md).
