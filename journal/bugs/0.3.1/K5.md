# K5: another deal's file was taken as a reply

- **Found by:** an independent check of turns.
- **How it showed:** An unmarked file of another deal got 201, and its comments went out with the next turn.
- **Cause:** Only another document's mark told against a file.
- **Fix:** An unmarked file is refused if it has a date of creation or an ID from Word that the sent file lacks, or has comments and no paragraph that was sent. **Left:** a file with neither date nor ID, that shares a paragraph or has no comments, is still taken.
- **Not taken:** Refusing every unmarked file, which would break each program that writes its reply anew.
- **Cost:** A reply that was pasted into a new file needs `force`.
- **Test:** `TestAFileOfAnotherDealIsNoReply`.
- **After a tester:** the sent file itself was refused once its properties had been rewritten. Its date now counts only if it has untracked changes too.
- **The wrong file's comments** outlasted the right one, and went out. A reply now records that it had no mark. Its comments become internal once a file with the mark answers the same turn and lacks them (`TestTheCommentsOfAWrongFileStayBehindOnceTheRightOneHasCome`).
- **What is left** is shown by `TestBugAnotherDealsFileThatHasNoPropertiesIsRefused`. Such a file has other words and no properties. So has a draft that they wrote anew, which must be taken. Only a share of common words could part the two, and that would be a guess.
- Since [papers-11](papers-11.md), its comments stay behind from the start.
