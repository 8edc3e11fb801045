# K7: a suggestion's notes did not follow it in the file

**Found by** the project's own checks. The documents stated it as a limit.

**How it showed.** A suggestion moved or copied a clause. Accepted in the exported file, the clause lacked its notes, which stayed at the old place.

**Cause.** An export kept an object where it was, since a file cannot have it twice, and lacked the contents of objects that a suggestion would make.

**Fix.** An object that goes from one tracked change to another is deleted in the first, and copied in the second. The export also takes the contents that the suggestion brings. A change of columns is still a comment, since Word cannot track one.

**Options that lost.** A comment that quotes the move would be right too, but could not be accepted in Word.

**Cost.** The file has such a note twice while the change is pending.

**Test.** `TestTheNotesOfASuggestionFollowItInTheFile`.
