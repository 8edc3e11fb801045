# deal-15: a revert skipped a note that a reply had touched

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** An editor reworded a note, and their reply proposed a change to other words of it. Reverting the editor proposed nothing.

**Cause.** A revert takes back only a content that is byte for byte as its author left it, and the reply had written its proposal into that.

**Fix.** A content also counts as unchanged if its words are the author's once the later suggestions are left aside. Those are carried into the earlier content, as for deal-2. If we have accepted one in the very words, the note stays.

**Cost.** A revert keeps each of its author's writes to a content, and not only the last.

**Test.** `TestDecisionsOutlastFurtherFilesAndReverts`.
