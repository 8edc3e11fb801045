# What a sheet's keys mean

Status: stands.

## The problem

A sheet has looks, marks, objects and registers, and says nothing of Word. Until format 11 a link, a field or a control was two to five markers, each pinned to a character.
Edits parted them, and `balance` in the exporter dropped whatever was left of a pair. References were kept from overwriting a price by lists of words in five languages, and two known bugs got past those.
A later file from the other side must also be able to add to a document, and definitions were numbered from 1 by each import. `internal/core/structure/vocab` is the answer, and is part of format 12.

## Decisions

| question | chosen | what lost, and why |
| --- | --- | --- |
| How is a definition named? | By 62 bits of its SHA-256, and the next number on a collision. Concurrent edits and later files agree without talking. | A counter for each file: two files would store the same formatting twice, and equal looks would differ. |
| Where is a link or a field? | A key `@ID` in its characters' looks. Its markers are definitions, listed in its content with their order in the file. | Markers as objects: they get parted. They remain only for a field with words inside its code, or one whose parts are tracked separately. The range is then there for readers, and the markers for the export. |
| One with no words? | An object with the same content, until it has words. So an empty control that a tracked insertion fills survives the rejection. | |
| Where is the record of a reference's words? | In the key's value: fingerprints of its words, of its paragraph's other words, and of the label when it was last checked. Undo, revert and restore bring the record back with the words. | In its content: a revert of `update_references` would put back the old words under the new record, and they would seem retyped. |
| How do we know that a link has lost its words? | Its place register is Loose while it ought to have words, and it is listed whenever it then has none. A person's deletion sets it Gone. | A flag that the plain rule sets: two concurrent edits that each delete half would set none. A register of our own: restores and reverts already handle places, and would not have removed that. |
| Which bookmarks name a paragraph? | Those at its start. They are still objects, so they export where they were. | All of them: a defined term in the second half of a paragraph must follow its words when that is split. |
| Is a loose bookmark listed? | Yes, but for Word's caret. The promise names bookmarks, and placing one mends all its references. One that a person deletes with its whole paragraph is gone, and its references are listed. | Listing only those that something names is quieter, but is not what was promised. |
| Which side does a note stay with? | The character before, with any bookmark around it. | Format 11 put everything after an opening marker on the next character, so a note that a reference named stayed with the space behind its word. |
| May a client name a definition? | Only for the use that an import made of it, which is recorded. | An export writes a definition's XML unread, so a paragraph's definition on a run would give a file that Word refuses. |
| Does the list To check quote hidden words? | No. Agents read it. | |

## References

One rule replaces the lists of words. A reference is brought up to date only if its own words and its paragraph's other words are as recorded. If it is out of date otherwise, it is listed.
The other words leave out all of the paragraph's references, or updating one would freeze its neighbours.
A reference whose clause is in doubt still follows: the doubt decides what is listed, and never what is shown.
Confirming one that was retyped makes it plain text, unless the typed words are its target's number. Otherwise the next export would overwrite them.

A table of contents records a fingerprint of its headings' labels and words. Comparing its entries with the headings instead would list the tables that a file brought out of date, or that we misread, and block the clean export of a file that nobody had touched.

## Operations

- A deletion by a person takes the objects strictly inside it, as before. A slice has the note at the end of its last word too, so a cut and a paste would have doubled that. Hence `cut`. Taking it always would let Backspace remove a note with the letter before it.
- Whether a pasted paragraph is a copy is decided after all the patches, by whether its ID is then on two lines. So the deletion of a move may come before its paste or after.
- `hide` makes one object for each paragraph, and leaves the `\n`. Taking those too would join paragraphs, and `unhide` could not give the second its ID back.

## Counterexamples

These came from seeded random requests at three sites.

| found | change |
| --- | --- |
| One person deleted a link while another typed in it. It had words and was Gone, so a plain edit could take those in silence. | The plain rule lists any range whose last words it takes. |
| A deletion left a bookmark before the words typed in its place. The undo brought it back in its slice, and then spared it again, one character early. Seed 160. | An undo spares nothing that its slices have. |
| New words over several cells moved a paragraph to another cell, by a write under its ID. That outlived the undo, whose slice only gave the paragraph its first properties. Seeds 241 and 622. | A slice of an undo, and a stated paragraph that changes its line, set the cell and the doubt. Other properties that were set since still hold. |
