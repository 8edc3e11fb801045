# Sheets: keep the facts, and stop guessing

Status: stands.

**Problem.** Forty of the 70 known bugs of 0.2 were about structure, and three passes of fixes had taken the list from 23 to 70. Only 19 of 93 random reverts gave back the original.
There were two causes. Undo, revert and paste knew what they put back, and sent bare words. And a read inferred a character's look from what had been deleted near it, so nothing could be put back exactly.

**Decision.** Each character has its own look, and each paragraph and object an ID. An operation plans the sheet that it wants, and the log holds the difference as values. [The engine's part](looks-and-registers.md) and [the rule for plain text](plain-rule.md) have their own entries.

| option | |
| --- | --- |
| Permanent IDs for characters, with revival and a move in the merge rule | The text forgets characters two minutes after they are deleted at Peak, so a revert would need a second mechanism. It slows every merge. |
| A tree of paragraphs | A plain patch can split or join paragraphs while others type in them, and their inserts must stay between their neighbours. |
| **Values on characters, IDs on things** | Chosen. The merge rule stays. |

## Where we left the design's model

| the model | what is built | why |
| --- | --- | --- |
| All of a paragraph's properties are registers under its ID. | Those that it was made with lie in its `\n`'s look. Only later changes are registers. | Each plain Enter would have left registers for ever. Purging them is not safe: a slice can bring the ID back, and sites purge at different times. Now a plain edit writes none, and an import none for its paragraphs. |
| A `\n` has one ID. | The ID is a key of the look, so it can have several. | A plain document's paragraphs have none. Two people who format one at once each give it an ID, and whatever was set under the loser's was lost. |
| The engine knows objects' places. | A place is a register and a pin with the same token. | Pins already stay beside characters through purging. The engine needs only to give a register's rival writes. |
| The text ends with a `\n`. | The last paragraph's mark is a register. | Plain texts need not end with one. |
| A note is opaque. | Its content is a register that holds a slice. Rival contents are kept and listed. | Notes must become editable. A sequence of its own for each would merge finer, but notes are short, and seldom edited by two at once. |
| Undo keeps the page before and after. | An edit logs what it replaced, and a `Trail` follows that through later edits. | A revert comes months later, from the log. |

A trail takes back stored values, not those that a reader sees. We first reasoned with the second, and that fails with nothing between: format a clause, cut it, and revert both, and the slice brings the format back.
The price: if a colleague has moved the clause since, a revert leaves that format.

A `Plan` is a piece table over its base, in a gap buffer, and reads as a sheet itself. So an import is a plan on the empty sheet, and the packages above were written and tested before the engine had looks.

## The laws

`TestLaws` runs on real texts at three sites, with stale bases, half-done sweeps and restarts from images. People type, cut, paste, format, place notes and restore; agents rewrite, plainly and by smaller patches.
It checks convergence, as planned, stability, undo and redo, restore, undo spares others, conservation, and no silent move. `make mutants` takes out eleven rules, and each breaks the law that it is named for.

It found one bug, in history 1,887. An author's own words held a note that a colleague had put there, the author moved the note, and the revert then put it firmly on whatever followed those words. It is now listed.
One mutant survived at first: the test checked a colleague's formatting only where the undo had not seen it.

A limit that stays: a join beside a concurrent split can give a clause's ID to the wrong part, unlisted.

## Which concurrent value wins

A new value replaces those that its edit's base had. Of concurrent values, an undo loses to anything else, and a sure place beats an unsure or a loose one. From format 13, a place that somebody chose beats one that only followed its words. After that the later base wins, and no clock decides.
