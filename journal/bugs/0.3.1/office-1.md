# office-1: their new clause went out under another number

- **Found by:** a tester of ordinary office work.
- **How it showed:** Their "2.1" was in a second list of the same numbering, as Word's "Restart at 1" makes. Accepted, it read "1.1".
- **Cause:** Each list that a reply brought got a counter of its own.
- **Fix:** Counters are paired as lists are. A pair is given up only if counting their paragraphs with it gives another label. An export writes the lists of one counter under one abstract list, with overrides, and no longer drops their legal numbering and their rules for restarting.
- **Cost:** No format change. Until it is upgraded, a node of 0.3 exports such a list with a count of its own, as it did.
- **Test:** `TestAcceptingTheirClausesGivesTheirNumbers`.
