# A note stayed behind when its sentence moved

Status: fixed. Found by an independent check.

**How it showed.** A rewrite swapped two sentences that end alike, and one's footnote was signed on the other.

**Cause.** The comparison kept the common ending in its place, and was sure of that.

**Fix.** A note at a sentence's end is listed if that sentence has changed words with another.

**Test.** `TestANoteIsListedIfItsSentenceChangesPlacesWithOneThatEndsAlike`.

**Cost.** The note is listed, and not moved. A first try, which asked only whether words had left the sentence, listed 32 of 783 light rewrites; this lists 11.
