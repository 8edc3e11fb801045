# Two people retype the same words, and the contract says "6450"

Status: fixed.

**How we knew.** An independent check in Chromium: at one site, select "30" and type 60. At another, 0.2 to 0.7 s later, press Backspace twice behind "30" and type 45. The text read "6450" or "4560" ten times in ten, with no conflict.
At 150 to 300 ms there was a conflict that offered "645". [typing-5](../0.3.1/typing-5.md) was the same family: her wording kept a letter that both had deleted.

**Cause.** The page threw a fact away. A Backspace whose character had just gone was refused, to keep promise 7, and nothing remembered what it had been aimed at. The "45" then went out on a version that had the "60", so the cluster rightly saw no conflict.
[`Choice`](../../decisions/typing-over-a-rival.md) kept that fact for one key over a selection, and [`Meeting`](../0.3.1/page-8.md) for keys that were waiting. Neither knew of a run of keys.

**The law.** If two people replace the same words, and each began before they could have taken in the other's wording, the place is one conflict, and its wordings are exactly what each meant. Nobody deletes a character that they did not see.
People who work in different words, or correct a word that they have read, get no conflict.

## What we built

- `Aim` keeps the last 2 s of changes to the view. At a run's first key it decides which are unread: those of the last 0.6 s, and all that came after the cursor was put there. All that arrives during the run is unread too.
- `Run` replays them into a `Stretch`, a list of characters that holds both the shown text and the one that the person knows. Keys act on the second. A Backspace on a character that has gone strikes it, and changes nothing in the view.
- What the run has struck goes out as a rival, on the version before the first unread change in that word. If the new words follow a character that has gone, the rival carries them, since a later version would put them in front of it.
- The cluster takes all the edits of a **typist** for one side. That is the only change there, and it is in the reading of wordings, so nothing new is stored.

## The wording: options

Her first Backspace is on its way when his edit arrives. Her second deletes a letter that he has deleted, so it needs a base without his edit. To be of her side, it needs a base with her first. If both went through one site, no version has one and not the other.

| option | verdict |
| --- | --- |
| A second rival on the old base | Tried in 0.3.1. It is a side of its own: "603" and "0". |
| Send nothing until a run ends | Every key is saved and seen later, so more people clash. A slow typist still splits the run. |
| The first key in a word replaces the whole word | It deletes letters that nobody chose, takes their authorship, and does nothing for two words. |
| A field that names the earlier edit | The right shape, but a rival is kept as a quotation that has no room for it. It needs a format, and so would do nothing until every node is upgraded. |
| Join any two sides of one writer | It changes the wordings of programs that have several edits in flight, which the API defines. |
| Join by an ID that ends in `over` | A rival that carries words must use the typing's own ID, to be safe after a crash. |
| **The writer's name says that it is a typist** | Chosen. A rival's ID is kept already. A page that takes up a draft keeps that part of the name. A node of 0.3 lists the extra side, as before. |

## The keys: options

| option | verdict |
| --- | --- |
| Hold others' changes back while a cursor is near | A cursor stays for hours, and the first key comes after the change has been drawn. |
| Count a change as read after 0.6 s, as promise 7 does | At 1 s apart the cursor stands in "6\|0", and two Backspaces take the "6" and the space. That time is for stopping a finger, not for reading. |
| Never count it as read until the cursor moves | Whoever watches a colleague finish a word could not then correct it. |
| **2 s if the cursor was there first** | Chosen. In that time a key never deletes the new words, so a wrong guess costs a notice and a pause of 1 s. |
| Let a key delete an old character beyond the new words | If she had read them and meant those, that character was never chosen. The cursor passes them only if she cannot have noticed them, or if her keys would have reached as far anyway. Otherwise the character is only marked, and counts as deleted by her if he deletes it too. |

## What the races found

Seventeen ways, each against each, with three pairs of wordings. Of a sample of 4,000 races with the run and the typist turned off, 2,447 broke the law. The first draft still broke it in 681 of 6,000. Our wrong guesses:

- **We looked only at the cursor's neighbours.** Ctrl-Delete in a word whose last letter had changed deleted the new letters. A key now looks at all that it would take, and a rival's base at the whole word.
- **Later rivals waited behind the typing**, a rule against starvation. The typing then landed outside the conflict, or in front of a letter that had gone: "453" for "345". A run's rivals go first, and one that repeats the last takes its place in the queue.
- **Arrow keys ended the run**, and then made the other's words count as read. Someone who typed first and went back to delete took the wrong letters.
- **A rival that carried words when nothing had gone** put them between the other's words and the old ones, which then nobody could reach. There it is a space that the next edit deletes.
- **Any deletion beside new words was a rival.** That made a conflict of cutting a clause while someone typed in the next. It now takes a character that has gone, or words of her own.
- **The virtual page asked once where a letter goes, and the real one asks twice.** The second answer undid the first. Only Chromium showed it, and the virtual page now asks twice too.
- The model of two sites is kinder than the cluster about edits that are no rivals. So the same races run against a real node.

## What is left

In the end, none of 240,080 races broke the law: the whole grid of ways, delays and speeds, and 32,000 with uneven keys. 154,390 of those were over just the same letters.

In 10 of those, each found the other's new words between the cursor and the old ones. It takes someone who types first and then presses Delete, and the other's words or a rival's space landing just there.
Both are told, and the conflict is listed, but the old word stays beside it. The races excuse that case by name. To mend it, a key would have to delete a character that is not beside the cursor, and promise 7 is checked by just that rule.

If one retypes only a part of the other's words, there is one conflict and nothing is lost, but a wording is not always the whole of what was meant.
A letter that one had deleted before their changes met belongs to no rival, and the cluster [cannot know it](../../decisions/exact-wordings.md#bystanders) for sure. It stays deleted in both wordings, as any uncontested edit does.
Against a real node that was 17 of 436 such races within one word. It was far more where the other typed first and deleted after, since those words lie outside the conflict.

[Most of those](part-of-the-words.md) are now exact, or say that they are not.

## Tests

`web/test/retyping.test.ts` has the races, and the ordinary work: 256 pairs in neighbouring words and 196 later corrections, with no conflict and no rival. `web/browser/retyping.test.ts` has the real node and Chromium.
`web/test/aimed-keys.test.ts` gives every character an identity, and fails at its first seed if an offset is carried wrongly. `TestATypistsEditsAreOneSideWhateverTheirBases` has the cluster's part, and `web/browser/unsent.test.ts` has typing-5.
