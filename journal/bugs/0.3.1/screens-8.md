# screens-8: our draft's comments could go out in a second turn

- **Found by:** a tester of the page.
- **How it showed:** After a turn with `none`, the dialog asked again whose draft it was, and the other answer sent its comments. Their cards said that the other side saw them.
- **Cause:** Only a reply settled whose the import was, and the comments stayed external.
- **Fix:** `import` gets 400 once a turn has said `none`, and the page no longer asks. That turn makes the imported comments internal, by ordinary amendments in its own edit.
- **Cost:** A wrong `none` is mended by importing the file again. Comments of documents that 0.3 sent are still listed as external, though they stay behind.
- **Test:** `TestReviewAcrossRealSites/own-import`.
