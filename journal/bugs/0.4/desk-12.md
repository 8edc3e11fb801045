# desk-12's lead: a move undid a person's `place`, silently

Status: fixed.

**The lead** was one line in the notes of [desk-12](../0.3.1/desk-12.md): "a guarded move that undoes a `place`". Nobody had repeated it.

**It is real, and wider.** A person puts a footnote in another clause. An edit on a base from before that moves or rewrites the former clause. With six tries of each on real nodes:

| the edit | the note went back, unlisted |
| --- | --- |
| a move, merged | 4 of 6 |
| a rewrite, merged | 3 of 6 |
| a move with `if_unchanged` | 2 of 6 |
| a rewrite with `if_unchanged`, and either as a suggestion | none |

**Cause.** Both edits give the note a sure place, on one base, so a hash chose. A guarded move is applied on its own base, and its guard looks at words and looks, but not at places.

**Fix.** The answer is known: the move's author meant only that the note should stay with its words. So a sure place on a character that the edit did not write is marked as chosen, and beats a rival that is not. It is decided when the version is read, so it holds at two sites at once too.

| option that lost | why |
| --- | --- |
| Outdating the guarded move | It leaves the merged edits, which are the more common. |
| Listing the note, as for a removal | It needs no format, but asks a person what we know. |
| A lower strength for carried places | A strength belongs to a whole edit. |

**Left.** A node of 0.3 would choose the other place, so the mark is written only from format 13 on. Until `finish-upgrade`, the hash still chooses. If two people choose places at once, one of those wins, as for any value.

**Test.** `TestAPlaceThatAnEditHadNotSeenStays`. The table is its run before the fix.
