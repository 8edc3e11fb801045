# deal-6: a redirected link in a note or a footer was not listed

- **Found by:** a tester of negotiations.
- **How it showed:** "Standard Terms" led to other terms, with no suggestion.
- **Cause:** The draft of a note kept no link.
- **Fix:** The survey of [disks-4](disks-4.md) lists it with both addresses, and also a link that they remove.
- **Cost:** None of its own.
- **Test:** `TestAChangeThatLeavesTheWordsIsListedWhereverItLies`.
