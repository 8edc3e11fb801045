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
| Beyond 24 million characters in a job, or when it would leave 5,000 races behind, the lines are listed without comparing. | those lines |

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

- **A planner answers only for what it can.** The page sends a cut as a plain deletion, and pastes from a clipboard that lacks later formatting. So an edit of words that were formatted since its base stays a race, which is now cheap. The exception is an agent's edit deep within one wide formatting, which would otherwise list each deletion for a minute.
- **A wrong guess:** that each line could always be compared alone, since the rule for plain edits "follows no words from one line to another". It does follow a whole line that moves. The simulator found formatting that was both kept and listed, in 10 of 14 seeds. So one edit's lines are joined, up to 256 places.
- **A second wrong guess:** that a line with new words in the place of its deleted end had an heir. The new words may be a third edit's. 20,000 random rounds found that, where the 800 of the default did not.
- **A formatting's planner reads only its own lines** for earlier rewrites. It took a difference of the whole text. We first removed that step, since the check lists the same places. But then the formatting's own version lacked the item, and a restore on that version left it behind. Four tests of the API said so.
- **A wide formatting on an old base** would list every deletion of the last minute, in case it is pasted. Beyond 100 brushes, a deletion that its site had already applied counts only if its words were written again outside the paint. That one search is a pass over the changed leaves, which such a race has paid for.
- **A split is no formatting.** It swaps an ID, and only a line's first ID can be lost.

## What still reads the whole text

- One job reads the newest text once, if formatted whole words were cut. That tells whether their item can follow a paste.
- The first `SetProperty` of a plan counts every paragraph's ID.

- A formatting that is applied second, and whose words an edit has replaced, looks at each leaf's table of edits for that edit's other inserts.

## What an independent check found

| find | cause | now |
| --- | --- | --- |
| A swap of words strictly inside a bold phrase lost the bold, unlisted, 36 times of 36. | We had taken a replacement whose new words have the paint for harmless, and accepted that on paper. | It is harmless only if its edit wrote the old words nowhere else. `TestBoldWordsThatAreSwappedWithOthersAreListed` |
| An agent's cut and paste, or a move within one patch, was silent once its site had the formatting. | The planner answered for every agent's single patch. | Only within a wide formatting. `TestAnAgentsCutOfWordsThatWereFormattedSinceItsBaseIsListed` |
| A line's words that were cut without its end left its first style, unlisted. | The planner did not look at that end. | It does. The same test. |
| One request listed 1,271 lines needlessly. | The budget was a second's work. | It is six times that, and a backlog ends comparing by itself. |
| A cut that comes before a formatting of over 100 brushes, and is pasted after it, is silent. | The trade described above. | Open, as a known issue. |
| A named paragraph's new property is lost to a raced cut and a plain paste. 0.4 has that too. | A property of an ID is a register, and no race. | Open: `raced-style`. |

A store that 0.4 had left with 20,000 open races recovered in 48 to 93 s, on starved cores.
