# references-out-1: a reference went out with another number than reviewers were shown

## The law

Reject every change in any export. Its text and notes then read as the document does, with each reference at the number that the page shows.

## What broke it

Random renumberings, with suggestions in and around the references, broke the law at their first seed in seven files.

- An export left alone any reference that a suggestion touched. If the other side rejected the deletion of "Section 4", they kept those words, though the clause had become 7.
- A note's references were found in the file by their code and words. Of two equal ones, both were renumbered, though one lay in a reworded paragraph and had to stay. They are now found by their offset.

| for the first | verdict |
| --- | --- |
| Renumber only a reference that is wholly deleted | No. A change of "2.1" to "2.4" would still be rejected to the old number. |
| Write the new number behind what the suggestion inserts | Tried. An import reads an insertion and then a deletion as two suggestions. |
| **The suggestion deletes the new number, and then inserts whatever it keeps of the old** | Chosen. Either decision gives in the file what it gives here. |

Two suggestions cannot both delete one number, so the later becomes a comment, as any rival does.

A file cannot know which of its changes will be accepted. So a reference has its clause's agreed number, and stays a field for Word to update.
