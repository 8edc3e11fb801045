# deal-3: a change to what a cell spans was not listed

- **Found by:** a tester of negotiations.
- **How it showed:** "Free" came to span one year instead of two, and nothing was listed.
- **Cause:** A draft had the nesting of cells, but not their columns or merges.
- **Fix:** The survey of [disks-4](disks-4.md) lists it. It is not taken over.
- **Cost:** None of its own.
- **Test:** `TestAChangeOutsideTheParagraphsIsListed`.
