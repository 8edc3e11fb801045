# Words that were tracked along with their note or text box were lost

Status: fixed.

Word tracks the words of a new note or text box as well as its mark. An independent check found three ways in which such words failed to go out. 0.3.1 has all three, and is silent. With the self-check and the list To check they had become refusals, which no decision could lift.

**A note.** Import a tracked note, accept it, and move its clause. Or, in a draft of ours, accept it after the first reply. The turn had an empty note.
`asDecided` took any tracked mark for the import's own undecided insertion, and so left the words pending under their author's name. But a turn tracks a mark as ours only if the agreed text has it.
We guessed that a rejected deletion had the same fault. Two tests of that passed without any change, so we made none.

**A text box.** Accepting an imported one left its words as a tracked change within it. The suggestion had no reason, and the copy for signing had an empty box, even after `confirm`.
The reader now accepts the inserter's changes within the box, as it does for a note, so the suggestion quotes the words. Another author's changes are still listed, and so is a box that an earlier release imported.
We left a deleted box alone: a reply would be read in the new way and compared with an import that was read in the old.

**An equation in a note.** A turn that differed from theirs there wrote `m:delText`, which the standard does not have. An equation's words keep their element when they are deleted.

## Two needless refusals of the new checks

- The self-check refused turns and clean exports of two real files that 0.2 had imported. That release read a note without its symbols, or the marks of other notes. No register tells its imports from those of 0.3.0, so for both the check leaves aside the words of a note that nobody has reworded.
- A bound control was listed as having another stored value if a tracked change deleted its words, as when they strike a clause that names a party. So it was if the store held only white space, or a plain hyphen for one that does not break.

Tests: `decided_within_test.go`, `self_check_old_test.go` and `TestAControlIsListedOnlyIfNoWordingHasItsStoredValue`, in `formats/docx`. Each failed without its fix.
