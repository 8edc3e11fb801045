# An independent check of settings and exports

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

Someone who wrote neither [settings](../decisions/settings.md) nor [what goes out](../decisions/what-goes-out.md) listed their promises, and tried to break them on real processes.
The machine was crowded, so only answers were judged. The programs that made the load were written for this check, and are not kept.

## Settings

Seven clients changed titles, budgets, legal holds and the limit at random nodes, each with `If-Match` and a key. Six more raced holds, lifts and erasures, and four made edits, half of them paid.
With security on, three more made walls, shares and revocations. A change was sent once, or to three nodes at once, or was handed to a proxy that lost the hang-up and delivered it up to 8 s late.
After the last fault every change of a setting, and every erasure, was sent once more.

| run | nodes a site | security | start | faults | requests | held back | changes applied |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | off | new | 15 | 9,527 | 938 | 954 |
| 2 | 1 | on | format 11 | 14 | 11,249 | 1,054 | 780 |
| 3 | 2 | on | new | 15 | 13,906 | 1,222 | 887 |
| 4 | 2 | on | new | 17 | 14,185 | 1,274 | 924 |
| 5 | 1 | on | format 11 | 15 | 11,136 | 1,114 | 835 |
| 6, after the fixes | 2 | on | new | 20 | 17,490 | 1,572 | 1,109 |

The 96 faults were 13 kills of a node or a site, 12 kills of all nodes, 12 pauses, 9 wipes, 22 cuts, 12 one-way cuts, and 16 cuts while a node of another site was paused.
Runs 2 and 3 had no edits, since I had given the writers an administrator's credential. Runs 4 to 6 had only the paid ones, since an agent's edit must cost tokens.

| promise | verdict |
| --- | --- |
| An ETag has one value and at most one change. The changes form one chain, which ends at the same ETag at every node. | held, for 5,489 changes |
| A 412 has a cause, and a fresh read has every acknowledged change. | held |
| A retry gets the first answer. | Of 14,840, 683 got 404 after an erasure, as documented. The rest had the first status and ETag. But 1,220 titles had a newer `version`, each after many later titles: `title-retry-1`. |
| No erasure passes a hold. | held, for 498 documents, of which 283 were erased |
| No budget or limit is overspent. | held, for 2,057 paid edits among 1,043 refusals |
| A late copy lifts no wall and brings back no share. A site that is not `waiting` enforces the change. | held, for 455 walls, 460 shares and 476 revocations |
| A revocation's retry gets the first `at`. | **broken** once, in run 2, and fixed |
| An upgrade keeps all five settings, also at a site that missed the last changes. | held, twice, with walls and revocations |
| A field in the wrong case, or an empty change, gets 400. | held, for the 135 fields of 23 routes. The two routes of sign-on were not tried. |

An attempt at that revocation got 503, and its retry 200. Both were added, each with its own date. Later retries got whichever their node had heard of first, which was not the date that a new credential must name. They now get the latest.

## What goes out

One document had a marked word in every kind of remark and reason. 108 imported files each had one of nine kinds of note, link, picture or text box, and lost it in one of twelve ways.
Every part of 880 default and clean exports was searched: over HTTP and by the command, and again after the firm's copy was imported. The first document's copy also passed through LibreOffice.

| case | verdict |
| --- | --- |
| Internal, reworded and deleted remarks; reasons; outdated and rejected suggestions | Nothing went out. |
| A deleted paragraph or table; a tracked change that was rejected, outdated or accepted | Nothing went out. |
| An export with `at` | **Broken**, and fixed. It had seven remarks that had since been taken back. They now count as internal. Giving their present words would have put words into a version that never had them. |
| The words around a note are deleted, but not its paragraph's end | **Broken**: `emptied-note-1`. The note is still shown, so a reviewer can see it, but it is the note of deleted text. Pictures and text boxes stay likewise. |
| The thumbnail | **Broken**, and fixed. It can picture the note of deleted text, so it now stays behind when any note does. |
| Stale custom XML in a firm's copy that is imported again | Deleted words are not on the list of internal matter, but no reviewer can see these: `stale-store-1`. Dropping the store from the firm's copy would lose the other values in it. |
| The file's own properties | No breach. Nothing that is written here reaches them. |

A suggestion that the firm's copy shows as a comment, because it has a rival, is internal once that copy is imported. That errs on the safe side.

## The tests that were changed since 7c3e0590

| test | verdict |
| --- | --- |
| late-attempt-1 | Narrower, as the promise is: the late request now names its version. One that names none and loses its hang-up can still undo a change, which the API's page says. |
| late-share-1 | Replaced by a stricter one, with three kinds of change, two nodes and 16 moments for the cut. |
| `erasure-outwaits-a-hold`, `hold-outlasts-an-earlier-lift` | The same steps and the same final state. A refusal became 412, and another became a success. |
| The black-box load, and the conformance tests' exports | `force=true`, since a clean export is now refused during a conflict. |
| The gateway's bounds | Two limits moved by 1,024 tokens, which is just the preamble that every call to Anthropic now holds. |
| The claim between neighbours | Its unit test went with its code. Its test on real processes is unchanged. |
| The Word package | Its older tests now read the firm's copy. Run on the default export, five fail, each where it expects internal matter or an empty link. |
| The runner | Its rules drop no test, and change no seed or build. Long tests have fewer cores than before, which is no easier. |

`emptied-note-1` has since been fixed: a note is loose if a whole word around it was deleted and nothing took its place.
