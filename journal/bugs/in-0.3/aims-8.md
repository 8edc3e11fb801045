# aims-8: a rewrite across a line's end drops its unseen style and number (open)

- **Found by:** a tester of the fix for [desk-14](desk-14.md).
- **How it shows:** One person makes a line a numbered heading. A merged replacement on an older base quotes that line with its line feed. The number and the style are lost, unlisted, even at one site.
- **Cause:** A rewrite takes over the looks that its words were given since its base, but not the paragraph's mark.
- **Fix:** None was attempted.
- **Test:** `TestBugARewriteAcrossALinesEndDropsItsUnseenStyle`.
