# FIRM-5: search missed words that a reader sees

Status: fixed. Found by an independent check.

**How it showed.** A word with Word's optional hyphen was found by neither search nor by Find, and its halves were (FIRM-5, outside-1). `7,000,000` found "7,000" (outside-2). Japanese words that end in `ー`, signs such as `㎡`, and Thai words were missed (FIRM-9).

**Cause.** Invisible characters ended a word. A text was divided before it was normalised. What was typed as one became separate words.

**Fix.** All three searches pass over Unicode's default ignorable characters. The search across documents takes each character's plain form before it divides a text, counts each character of a script without spaces as a word, and takes what is typed without a space for a phrase. A library for Unicode's word boundaries was not used: without a dictionary it does the same for those scripts, and it keeps `tenant's` as one word, which `tenant` would then miss. An index notes the rules that it was made by, and is made again when they change.

**Test.** `TestASearchFindsWhatAReaderSees`, `TestAgreesWithOracle` in `clause`, and the page's `matching.test.ts`.

**Cost.** Each node makes its index again once, and searches say `partial` meanwhile. A search within a document reads every leaf that has an invisible character. `replace` still needs the very characters.
