# "0 new changes" was taken for agreement (DEAL-5, screens-22)

Status: fixed. Found by an independent check.

The guide said that both sides have the same words once an answer has no new changes. That was false if we had edited since the turn, or had rejected what the file repeated.

**Cause.** A reply counts only what is new of theirs. Nothing compared our text with their file.

**Fix.** The next turn marks every difference from their last file, in the body, notes, headers and formatting. So `same_text` is true just if that turn would have no tracked change, and their file gave no notice. A check of the fix found the second condition: merged cells and a chart cannot be tracked. A reply's answer and `next-turn` have it. The command and the page ask before a clean export.

**Tests.** `TestAReplySaysWhetherBothSidesHaveOneText`, `TestNegotiatingFromTheCommandLine`.

**Cost.** A reply with no new changes, a repeated one, and a clean export of a negotiated document from the command or the page each write one turn in memory.
