# retyped-repeat: a repeated price that they had retyped stayed a field

- **Found by:** a reading of the fix for [deal-8](deal-8.md).
- **How it showed:** We accepted "900" in a reference to a bookmark that reads "100". Updating the fields of the next turn brought "100" back.
- **Cause:** Only references to numbers were judged when their words changed.
- **Fix:** A repeat that has other words than at first goes out as plain words, unless its bookmark is known to have just those.
- **Cost:** In a document that 0.3 imported that is never known, so a repeat that Word updated for them becomes plain words too.
- **Test:** `TestARepeatThatTheyRetypedGoesOutAsPlainWords`.
