# own-export-1: our default export passed for a reply

- **Found by:** a tester of the fix for [disks-2](disks-2.md).
- **How it showed:** An export had a suggestion of ours. Word saved it, and we rejected the suggestion. Received by mistake, it came back as their change, and went out with the next turn.
- **Cause:** The export was known by pending suggestions, and by IDs that Word renumbers.
- **Fix:** A default export with suggestions of ours has one hidden bookmark, in a paragraph that is written anew in any case. A file that has it, and lacks the turn's mark, is refused. An export that 0.3 wrote has none, and is known only as before.
- **Not taken:** A custom property, which would change parts that nobody touched. The document's table of authors, which forgets a name with its last character.
- **Cost:** If they answer such an export, and not a turn, their file needs `force`.
- **Test:** `TestOurExportIsNoReplyOnceWordHasSavedItAndAllIsDecided`.
