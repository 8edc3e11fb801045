# embedded-1: the files within our own draft went out whole

- **Found by:** a tester of the fix for [disks-3](disks-3.md).
- **How it showed:** A first turn had the workbook behind a chart, and an embedded file, with figures that the page does not show.
- **Cause:** An object went out with every part that it is related to. Only the clean export excepted embedded files.
- **Fix:** Our draft follows the clean export's rule: an embedded file leaves its picture, and a chart its own copy of the figures. Two sorts have no picture that stands for them. An embedded document is text of the contract, so it goes out whole. A file that is shown as an icon stays behind. With either, the first turn is refused until a person forces it.
- **Not taken:** Taking a picture's own properties out of it. Pictures are compared by their checksums, so in a negotiation that is under way each would seem to have been replaced.
- **Cost:** The other side cannot edit our embedded tables or a chart's data. No format change.
- **Test:** `TestTheFilesEmbeddedInOurDraftStayBehind`, `TestAFirstTurnSaysIfOurDraftEnclosesFilesThatNoPictureShows`.
