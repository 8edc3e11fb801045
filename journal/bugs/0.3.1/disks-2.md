# disks-2: the firm's own copy was taken as a reply

- **Found by:** an independent reading of the code, and then a tester.
- **How it showed:** The next turn had our hidden words, our undecided suggestion and its author's name.
- **Cause:** The copy was known only by its internal comments.
- **Fix:** A file without the turn's mark is refused if it has the mark of the firm's copy, or any suggestion, comment or hidden words of ours that were not sent (`answers.go`). The second also knows a default export, our imported draft, and copies that 0.3 made.
- **Cost:** Such a file needs `force`.
- **Test:** `TestWhatWasHiddenOrSuggestedHereStaysOursThroughEveryWayIn`, `TestWhatOurDraftDoesNotShowLeavesByNoWay`.
- **After a tester:** a default export still passed once its suggestion had been rejected, or if that only formatted. It is now also known by its authors' names, and by the IDs that an export gives its changes (`TestOurExportIsNoReplyEvenOnceItsSuggestionsAreRejected`). One that Word has saved again, and whose suggestions have all been decided, still passes.
- **That fix caused a bug:** where both sides use this product, the drafter's next turn was refused as the other's own export. A new turn's mark now excuses it (`TestANegotiationOutlivesTheLossOfEverySite`).
- **What that left** is [own-export-1](own-export-1.md).
