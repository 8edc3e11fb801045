# One rule for plain rewrites

Status: stands.

**Problem.** An agent sees flat text, so its rewrite does not say which new clause is which old one. 0.2 had many guesses for that, and all failed in silence.
The design's rule lists what it is unsure of, but within one clause it misplaced more notes than 0.2's guarded replacement: 77 of 4,000 against 10. It had to do no worse, and light rewrites had to list almost nothing.

## What changed from the design

- **The comparison pays for gaps.** The design took the common subsequence with the most characters, which pairs a common word across any distance. Ours gains by runs of equal words, and loses once for each place where words were added or dropped (Gotoh's method).
- **A sign stays with the word before it.** Otherwise a note after the last full stop moves on when a sentence is added.
- **Passages that moved are followed,** from a word that is deleted once and written once, if they have a second word.
- **Certainty comes from rivals.** A note is firm only if its neighbours [rule out](#repeated-phrases) each equal word that is left over. Between lines, the design's "most of both" stays.
- **A cell belongs to its place, not to its words.** Following the words tore tables. The cells of a region keep their order, whichever lines take them.
- **Work is bounded by length.** Beyond 256 changed words a comparison goes by unique words, and finds fewer. That lists more, and misplaces nothing in silence.

## Figures

Made-up redrafts of 220 real contract paragraphs (`testdata/clauses.txt`), with 20,000 notes in each row. The rule was written against other paragraphs, from software licences.
A redraft rewords up to 60% of a clause, and splits, drops, adds and swaps clauses. One style replaces single words. The other adds, drops, moves and repeats phrases. A note is misplaced if it is on the wrong word or in the wrong clause, or is out of the text though its clause is there.

    go test ./internal/core/structure/rewrite -run Redrafts -v -notes 20000 -seed 78

| style, clauses a patch | 0.2's guarded replacement: misplaced, all silent | misplaced | of those, silent | listed | light rewrites that list something |
| --- | --- | --- | --- | --- | --- |
| word for word, 1 | 87 | 67 | 1 | 4,369 | 1.2% |
| word for word, 4 | 2,058 | 785 | 9 | 7,753 |  |
| by phrases, 1 | 608 | 226 | 35 | 2,467 | 0.6% |
| by phrases, 4 | 2,519 | 822 | 24 | 5,143 |  |

None was lost. Most of the misplaced notes of four clauses belong to a dropped clause whose place a new one took; they are listed.

**With the first rule for rivals, under 1 in 1,000 in silence was missed where phrases are repeated.** Nearly all of those that we read are a note's own phrase written a second time nearby, where the words do not say which is the old one.

We tried listing a note whenever a rival word has any equal neighbour: on the licences that cut the silent ones from 11 to 2 of 8,000, but 3.5% of light rewrites then listed something, against 1.1%.
Caps of two, three and four neighbours lay between. Listing when the three tokens up to the note are repeated gained little. We kept the rule that has no such number.
These variants were also run on the contracts' paragraphs, so those are held out from the comparison's design, but not from this last choice.

In a contract of 3 million characters with looks and notes, on a shared core, planning and emitting take 5 µs for a keystroke, 12 for a word, and 385 for a clause that is written again. 0.2 took 25 to 30 and 310 to 540.

## Repeated phrases

That first rule dismissed a rival that had fewer equal neighbours in all. So a long match on one side made up for none on the other, just where the writer had changed the words and repeated the old ones.
These variants were tried on seed 78, with 20,000 notes. None moves a note.

| a rival counts if it | silent by phrases, 1 and 4 clauses | light rewrites that list something: by phrases, word for word |
| --- | --- | --- |
| has as many equal neighbours in all | 35, 24 | 0.6%, 1.2% |
| or more on one side | 24, 16 | 0.8%, 1.3% |
| and words that have twins count too, in any line | 23, 14 | 0.9%, 1.3% |
| or as many on one side, or any on both | 14, 14 | 1.3%, 1.9% |
| the same, but only words left over, in related lines* | 15, 16 | 1.1%, 0.5% |

*Over half of what word for word listed was a split clause with a new first word. That is no longer in doubt if no line comes before it.

The last row missed on a fresh seed, with 1.1 in 1,000 for four clauses: a dropped clause's note went to its like-worded neighbour. So a word left over in any line also counts, if it fits as well on the better side.
That rule was then judged once, on new seeds, with 60,000 notes for each figure. The figures in brackets are those of the first rule.

| text | silent in 1,000: by phrases, 1 clause | 4 clauses | word for word, at most | light rewrites that list something, at most |
| --- | --- | --- | --- | --- |
| the contracts' paragraphs | 0.72 (1.12) | 0.82 (1.35) | 0.53 (0.58) | 1.2% (1.3%) |
| 3,827 paragraphs of licences | 0.68 (1.15) | 0.65 (1.20) | 0.13 (0.20) | 1.0% (1.6%) |
| the licences line by line, many wrapped at a dozen words | **1.80** (2.58) | **1.65** (2.28) | 0.05 (0.07) | 1.8% (2.2%) |

So the target is met on paragraphs, and missed on short wrapped lines.

## Short lines

We read the cases of seed 78, with 20,000 notes, on 2,441 lines of licences that have eight words or more. Light rewrites of those listed 4.5%, so both targets were missed.

| each change adds to the one before | why | silent by phrases, 1 and 4 clauses | light rewrites that list something |
| --- | --- | --- | --- |
| none | | 42, 33 | 4.5% |
| a line's edge is a neighbour | half were a note at the end of a line whose last phrase was repeated | 20, 19 | 4.6% |
| the edge also bears out a first word; the only word that a line has lost is followed | a split after the first word, and one word that moved, were listed and wrong | 21, 21 | 1.1% |
| a word with a rival must fit on both sides; a sign is also as sure as its word | a copy of the words before it had won | 10, 14 | 0.9% |

Three variants lost, since light rewrites of the contracts' paragraphs then listed too much: counting every rival with any equal neighbour (3.1%), holding a rival against the weaker side (2.3%), and judging a sign by its word alone (2.4%).
The rule was judged on a new seed, 90210, with 60,000 notes for each figure. Only the second variant was tried after that.

| text | silent in 1,000: by phrases, 1 clause | 4 clauses | word for word, at most | light rewrites that list something, at most |
| --- | --- | --- | --- | --- |
| the contracts' paragraphs | 0.45 | 0.78 | 0.38 | 1.2% |
| the same, wrapped at 78 characters | 0.97 | **1.12** | 0.10 | 1.0% |
| those lines of licences | 0.97 | **1.00** | 0.05 | 1.5% |
| 11,951 other lines, of copyright notices | **1.33** | 0.98 | 0.15 | 1.2% |

So short lines still missed the target, narrowly (`wrapped-notes-1`). We took what was left to be chance, which was a wrong guess: nearly half of it had a rival that the rule had passed over.

### Rivals that were passed over

We read the cases of seed 78 again, and tried each variant on 60,000 notes of each of the four texts. The copyright notices now had 14,421 lines. No variant moves a note.

| each change adds to the one before | what was wrong | silent in 1,000 on the notices, 1 and 4 clauses | light rewrites that list something |
| --- | --- | --- | --- |
| none | | 1.25, 1.25 | 1.5% |
| only neighbours that are twins bear a word out | an equal neighbour counted, though the comparison had put it elsewhere | 0.87, 1.00 | 1.5% |
| a rival in another line counts by either neighbour | only the better side was looked at | 0.85, 0.85 | 1.5% |
| a rival counts if an alignment through it is as long | the words between the two were repeated too | 0.80, 0.75 | 1.6% |
| a word with a twin counts if it fits better here, and no worse than there | two equal words had changed places | 0.67, 0.72 | 1.7% |

These lost, by what light rewrites then listed on the worst text: any word that moved (5.0%), any rival (5.8%), any with an equal neighbour (3.5%), any next to the note's run of twins (4.3%), and any word with a twin that fits better on one side (2.1%).
Ruling out a rival only when the run reaches the line's edge or eight words did as well as the last two rows, but makes a threshold of a bound on work.

The rule was then judged once, on the new seed 31337, with 60,000 notes for each figure. Those in brackets are from before.

| text | silent in 1,000: by phrases, 1 clause | 4 clauses | word for word, at most | light rewrites that list something, at most |
| --- | --- | --- | --- | --- |
| the contracts' paragraphs | 0.32 (0.45) | 0.42 (0.63) | 0.27 (0.35) | 1.1% (1.0%) |
| the same, wrapped | 0.50 (0.92) | 0.52 (1.02) | 0.18 (0.22) | 1.3% (1.2%) |
| lines of licences | 0.52 (0.90) | 0.52 (0.95) | 0.08 (0.08) | 1.2% (1.1%) |
| lines of copyright notices | 0.50 (0.88) | 0.47 (0.97) | 0.07 (0.08) | 1.7% (1.6%) |

Seed 90210 gives 0.72 and 0.48 on the notices. The price is that rewrites of four clauses, most of them heavy, list 4 to 14% more notes.
In most of what is left, the note's word was moved or dropped and a copy stands in its very place, or the text has the same line twice.

Two more changes followed.

- A clause's ID has no target, but up to 9 in 1,000 were not on the line of their first word, and not in doubt. An ID is now in doubt if its first words stand in another line, or a new line may have taken their place.
  That leaves up to 2.2 in 1,000. Of those that we read, most stayed with the bulk of a clause whose first few words went far away, and the rest went to a line that is nearly the same.
- Light rewrites of the notices then listed 2.1% on seed 4242. A fifth of those were two words that had changed places, which the comparison took for two replacements. The words that a line has lost are now followed if it has gained just one like each. That gave 1.7%.

The finished rule was judged on new seeds, with 60,000 notes for each figure.

| text | seed | silent in 1,000: by phrases, 1 clause | 4 clauses | word for word, at most | light rewrites that list something, at most |
| --- | --- | --- | --- | --- | --- |
| the contracts' paragraphs | 5150 | 0.38 | 0.57 | 0.38 | 1.3% |
| the same, wrapped | 5150 | 0.57 | 0.63 | 0.08 | 1.0% |
| lines of licences | 5150 | 0.82 | 0.57 | 0.08 | 0.9% |
| lines of copyright notices | 5150 | 0.57 | 0.53 | 0.07 | 1.8% |
| | 8086 | 0.67 | 0.77 | 0.13 | 1.8% |
| | 1999 | 0.98 | 0.52 | 0.08 | 1.2% |

Both targets are met, but with little room on the notices: a smaller sample of those can miss either by chance.

## New clauses

**Problem.** A new line was like the one beside which it was written. So a heading and its body, put before "6. Limitation of Liability" in a real contract, became headings 6 and 7, in silence.

| option | |
| --- | --- |
| Follow the style's `next`, as Word's Enter does | That contract's headings have no `next`. The Common Paper agreement's say Normal, though its bodies are Heading 2. Nor do stored documents have it |
| Take a short line with no full stop for a heading | It guesses from words |
| **Follow the clause that the lines were put before** | Chosen. Its heading and the text under it show what a clause is like in this document, with their direct formatting |

Flat text cannot say whether two lines are a heading and a body, two headings, or two more paragraphs of the clause before. So the side on which they were written decides the first line, as in Word, and they are listed either way.
One line is not listed: it is what typing there would give. A heading that is written where none follows, as at the end of the last clause, cannot be told from any other paragraph, and stays one.

This found another wrong answer. A new line that began like the next one, as "Limitation of Use" does, took that clause's ID, and so its references. A line that is written again as it was now has all its own words. If it was reworded too, the choice is in doubt.

## Found after the switch

- **A note of deleted words went out.** It stayed in the text, unsure, on the words before. It is now loose if a whole word around it was deleted and nothing took its place.
- **Memory had no bound.** Every word became a token, so a paste of 4 MB was never planned in time on a node of 256 MB. A large edit is now cut into words only where its lines differ (`grain.go`).
- **That bound missed the words around the patches.** 1,500 Enters in as many long clauses cut the whole contract into words. Those now count too.
- **Beyond 131,000 lines, paragraphs lost their properties.** A mark on each new `\n` takes about 250 bytes, and a paste of 4 MB can have two million. Refusing it would break programs that work today.
  Such an edit is now compared by whole lines (`vast.go`), and any number of new lines in a row share one run, with no IDs.
- **A link spread to the lines that were written behind its new words.** What is replaced now hands its links to only one line.
- **Sentences beside a table became cells.** Two new lines in the place of a last row are new values or a remark below the table, and no rule can tell. They stay cells, and are listed. That needs no new fact: the paragraphs' doubt was stored already.
- **A paragraph that was split while it became a cell tore its table.** The cell is set under the ID that the first part keeps. Mending that on reading would have had to be done alike in the view, the export, the rule and the page.
  Having a copy follow its origin's later properties needs to tell concurrent writes from later ones after the text has forgotten. The stray paragraphs are listed instead, and one operation puts them in the cell.
- **The strays of a table's first and last paragraphs lay outside it,** where nothing told them from other text. Those two cells are now also painted on their lines, and so reach any `\n` that is put there meanwhile (`sheet/spread.go`).
  Painting all their properties would have overwritten those of a pasted paragraph. Painting a shared ID broke the law that an undo spares others, since the parts then shared every property.
