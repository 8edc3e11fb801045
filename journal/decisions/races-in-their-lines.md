# A race costs only its own leaves and lines

Status: stands. It replaces the way in which [the check of raced formatting](raced-formatting.md) works, and keeps its law and its registers.

**The problem** is [LIMITS-1 to 3](../bugs/0.5/LIMITS-1-to-3.md). Three things were wrong at once: too much counted as a race, each race compared whole texts, and a backlog refused edits.

## The design

| step | what it reads |
| --- | --- |
| A plain edit's entry says which version its planner had merged. Only formatting beyond that is a race. | nothing more than the plan did |
| A job finds the leaves in which each edit since its first race has written or painted (`text.RecentEdits`). | the head of each leaf, once a job |
| For each race it finds the **brushes**: runs of changes that deleted painted words and did not hand the paint on, or that reshaped a line whose first ID was painted. | the leaves of the race's own edit |
| The lines of those brushes become a small text of their own (`text.Lines`), which shares the leaves. The old comparison runs on that, unchanged. | those lines |
| Beyond 4 million characters in a job, the lines are listed without comparing. | those lines |

Nothing refuses an edit for open races. Races end up to the first one whose loss is not listed yet. Only To check, a clean export, a turn and a revert wait.

## The options

| option | verdict |
| --- | --- |
| Keep the whole text, and pass `noteLosses` only the patches near the brushes | Every offset of the comparison is in the whole text, so each read still finds its leaf from a block's start, at a version that is not measured. And leaving out patches shifts the two sheets against each other. Weighed on paper. |
| **A `Frozen` of a few leaves** | Chosen. All the comparing code reads it as it read the whole. A leaf is cut between segments, so nothing is copied. |
| List every brush, and delete the comparison | Simplest, but a rewrite that kept its formatting would be listed. The simulator's test forbids that, and so would users. It is the fallback. |
| A format for the planner's version | Not needed. It is in the entry's extension, which 0.4 keeps and ignores. A node of 0.4 merely checks more. |
| Make `Seen` truthful, by planning again whenever formatting arrives before the entry is logged | No new field, but the entry does not say whether an edit was planned as plain, nor by which build. |

## Details that mattered

- **A planner answers only for what it can.** The page sends a cut as a plain deletion, and pastes from a clipboard that lacks later formatting. So a person's edit of words that were formatted since its base stays a race. So does an agent's that may move words between its patches. Both are now cheap.
- **A wrong guess:** that each line could always be compared alone, since the rule for plain edits "follows no words from one line to another". It does follow a whole line that moves. The simulator found formatting that was both kept and listed, in 10 of 14 seeds. So one edit's lines are joined, up to 256 places.
- **A second wrong guess:** that a line with new words in the place of its deleted end had an heir. The new words may be a third edit's. 20,000 random rounds found that, where the 800 of the default did not.
- **A formatting no longer looks for moves while it is planned.** That took a difference of the whole text for each request. The check lists the same places. Copies of one formatting are now always alike.
- **A wide formatting on an old base** would list every deletion of the last minute, in case it is pasted. Beyond 100 brushes, a deletion that its site had already applied counts only if its words were written again outside the paint. That one search is a pass over the changed leaves, which such a race has paid for.
- **A split is no formatting.** It swaps an ID, and only a line's first ID can be lost.

## What still reads the whole text

- One job reads the newest text once, if formatted whole words were cut. That tells whether their item can follow a paste.
- The first `SetProperty` of a plan counts every paragraph's ID.

## What is no longer listed

A formatting that is applied second compares each of its lines alone. If words strictly inside it were replaced, and the same edit wrote them again in another line, that is now taken for a replacement.
