# Word files on sheets: weave one sheet, and write it

Status: stands.

## The problem

The exporter showed a pending suggestion by predicting what its acceptance would do: which paragraph each new `\n` would end, and where each note would land. That repeated the guesses of the code that accepted it,
could not show a new row, and went with that code when [structure became sheets](../../docs/structure.md). Hidden words were in the flat text, so agents read them. And an independent check found eight files in which Word showed one thing and our text said another, with no warning.

## What was chosen

- **An export weaves.** It plans one sheet that has everything: the agreed text, each insertion and all hidden words, with keys in the looks that say who inserted or deleted what. The markers of links and fields then come from `vocab.Items`, as for any sheet.
  A suggestion's part in it is the difference between the agreed sheet and the plan that its acceptance would log, so the two cannot disagree.
  The other way was to keep merging streams of events by rank. That needed rules for each pair of things at one offset, and was not built again.
- **The hash stays.** The XML that is written for a paragraph is the same as before, so the hashes of old imports still hold. Thirteen files were imported by 0.2, and exported by this build before and after their conversion.
  Twelve came back the same in every part, and all their clean exports equalled those of 0.2. The thirteenth had paragraphs that one author inserted and another deleted, which had been rebuilt from their words. The conversion now keeps such an insertion whole.
- **Pending hiding is a deletion and an insertion**, of the words and of an object that holds them. So it needs no new kind of suggestion.
- **A form's value is a result that the file does not hold.** It is written only once someone has changed it, or in a clean export, and then without the field.
- **A suggestion in several parts is known again by the IDs of its changes.** One deletion from its first part to its last would survive any program, but strikes out a whole clause for two words.
  Joining changes by author and date would join unrelated ones, since Word's dates are to the minute. The IDs do not survive Word's own saving, and the docs say so.
- **A link that spells its address follows its words**, worked out when it is read. Listing it at each change of address made the commonest edit of a notice clause stop the clean export.

## What failed

- A plan on a plan with the same key gave two pins one name, and a note went out twice. Plans that are only looked at now have a key of their own.
- Inserting pending changes one at a time placed every object at that offset again each time, which is quadratic. They are now inserted together: `TestManyThingsAtOnePlaceDoNotMultiplyTheWork`.
- A restore that compared only words put concurrent typing into the wrong one of several equal cells. It now leaves alone the paragraphs that have the same ID and words.
- After a plain join and a split, a paragraph's ID was on the wrong part, and a reference named the wrong clause unlisted. A bookmark that is firmly at the start of a new line now wins, and one that is unsure is listed.

## Cost

The generated contract of 3 million characters, on eight cores of a busy machine. The builds were timed alternately, 0.2 three times and this one twice.

| | 0.2 | on sheets |
| --- | --- | --- |
| import | 1.30 to 1.39 s | 1.76 to 1.97 s |
| the memory that it reserves | 121 MB | 119 MB |
| export | 0.55 to 0.70 s | 1.18 to 1.38 s |
| clean export | 0.99 to 1.48 s | 1.28 to 1.36 s |

So an export takes about twice as long. A profile puts most of the difference in reading fields and objects, each of which is now a look-up among the registers. [Later attempts](conversion.md#a-second-attempt-at-speed) won back only a little.

## Not built

Tracked changes in notes and headers are listed, and are not suggestions. A tracked change of a paragraph's properties goes out, but an import only lists it. Changes of columns are still comments.
A hidden paragraph leaves an empty line. The symbol tables were written from memory of the fonts, and only those of Symbol were compared with another reader's, pandoc's. They differ in five codes, by equivalent characters, and in six that it leaves out.
