# A paragraph's new property was lost to a raced cut and a plain paste

Status: fixed. Found by an independent check.

**How it showed.** One person centred a numbered clause, while another cut it and pasted it as plain text. The pasted clause was not centred, and not listed.

**Cause.** Only a paragraph's first ID counted as formatting in a race. Later properties are registers under that ID.

**Fix.** A cut records the properties that it saw, and fingerprints of the line's first and last words. If the ID has other properties and has not come back, a line with those words that lacks them is listed as `unseen`. No job is needed, and a deletion that is never pasted lists nothing.

**Test.** `TestTheStyleThatARacedCutMissedIsListedOnceItsWordsArePasted`.

**Cost.** Each deleted paragraph leaves a register of some tens of bytes, and To check looks up each. A paste into the midst of another paragraph is not listed, but that takes the other's properties anyway.
