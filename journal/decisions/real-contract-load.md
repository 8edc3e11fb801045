# Peak on a real contract

Status: stands.

**The problem.** Every figure was of plain text. An independent check numbered the clauses and let one edit in 300 add one, and Peak fell to a tenth. `--formatted` had only bold words, so it could not show that.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| The contract | The Word file that `prose` already generates, through the real import | A committed file cannot be scaled for tests. |
| Finding a clause, whose number is not in the text | Each has a slot that stays with its first characters | By its index, seven additions and seven joins a second would carry the hottest place over about twenty clauses a minute (worked out, not run). The load would be cooler than plain Peak. |
| Where clauses are joined and moved | Anywhere | By Zipf's law, rival moves of the hottest clause would each leave a copy. Not run. |
| The reviewers' pace | Fixed | If it followed `--rate`, ten times Peak would measure thirty reads of the whole text a second. |
| `--formatted` | Now plays any scenario on this contract | Its bold words were a third kind of text to keep up. |
| Counted costs | A contract of 1 MB in three replicas, with a stage for each kind | The statements need a process for each stage. At 1 MB the eleven take about 30 s of one core. |

**A credential each.** With `--secure`, all 550 writers at first sent under one administrator's credential. A node then charged all their planning to one payer, who may have a quarter of a core, and took them all for one author. No firm works so. When Peak starts its own secure cluster, each agent now has a credential with the role agent, and each editor and reviewer one with the role editor, in their own names. The import, the watchers and the checks keep the administrator's. So do `--batch`, since a batch has one credential, and a cluster given by `--site`, whose authority the load lacks. `--plain` and the other scenarios are unchanged. `--one-credential` repeats the earlier load, and secure figures of the real contract from before this change compare only with that.

## What it showed

Three nodes and the load shared four cores of a crowded machine, so only the shares mean much.

- With 0.4's check of races, the counted stages had not ended after ten minutes. With the new check they take 4 s.
- In a node at 2,000 edits/s, three passes over the whole text took half of the time: typed references 20%, To check 18%, and [all the pins](../bugs/0.5/all-pins-for-one-object.md) 9%.
- To check costs 0.6 s a read, and no function has a large share of that. Structure and clause cost under 0.1 s, but wait behind it for a slot.

**A wrong guess.** Half of a typed reference's cost is to keep a count of the clauses, which is rarely used again while clauses are being added. Keeping it only at the second count saved 11% of a rewrite's statements, but cost a reference 41% more, and the mix 3%. It was dropped.
