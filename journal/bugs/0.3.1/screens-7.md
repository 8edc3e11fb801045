# screens-7: a reply's comments landed in the wrong place

**Found by** a tester who negotiated in the page, on three real nodes.

**How it showed.** A comment on their new clause went out on the next heading, one on their new words went out on the struck ones, and one in a footnote lay before the title.

**Cause.** A comment's range has only agreed words, and an export anchored it by that. Only the body was searched for anchors.

**Fix.** An export extends such a comment over the pending insertion that it was written on. One within a note or a text box lies on the word before that. While their clause is pending the list gives the comment an empty range, so the page looks for a pending insertion of theirs there, and then says that the words are proposed.

**Cost.** The notes are read once more if a comment has no anchor in the body.

**Test.** `TestTheirCommentGoesBackOnTheWordsThatItWasAbout`, and `web/browser/negotiation.test.ts`.
