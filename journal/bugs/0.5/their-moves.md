# Half of their move was accepted (DEAL-8, 9, 13, counsel-10, screens-20, 21)

Status: fixed. Found by an independent check.

Their move came as unrelated suggestions. If one was outdated, rejected as untracked, or dropped since we had done the same, accepting the rest doubled the clause or lost it. Accepting both stranded our comments, and undid our changes of its notes, links and level.

**Cause.** The halves were matched only by equal sentences, only on receipt, and only if one was outdated.

**Fix.** A reply's halves are paired in their file, by equal words and then by likeness, and become one suggestion with all the hunks that touch them. It is untracked if any piece is. Its acceptance carries comments, and lists the clause if that has been given anything else since the reply. The tracked and untracked pieces of one struck or new paragraph are one suggestion too. So are those of one word, unless the untracked one rejects a change of ours. What stays apart, as when a second reply builds on pending changes, is tied and listed while only some of it is accepted. An import keeps its changes as the file has them, and lists a move while only some are accepted. A note that we made on words which a file's change deletes is unsure once that is accepted.

**Tests.** `check/deals`, and `moves_test.go` in `formats/docx`.

**Cost.** A move cannot be countered, and a change that touches one of its ends is decided with it. The pairing is bounded to five million compared words.

**Left.** The moved clause gets a new ID. With the old one, a section's end would have moved with it.
