# aims-8: a rewrite across a line's end drops its unseen style and number

- **Found by:** a tester of the fix for [desk-14](desk-14.md).
- **How it shows:** One person makes a line a numbered heading. A merged replacement on an older base quotes that line with its line feed. The number and the style are lost, unlisted, even at one site.
- **Cause:** A rewrite takes over the looks that its words were given since its base, but not the paragraph's mark.
  A style is set under the line's ID, which a rewrite hands on. But a line of plain text gets its ID only with its first style.
- **Law:** If a site has one of the two edits when it takes the other, the style is kept or listed.
- **Fix:** After all else, a plain edit gives each line's heir the ID that its site has seen the line get (`sheet/first_mark.go`). A revert brings the old line back with it. A style that comes after the rewrite, or an edit of the structure that comes after the style, lists the line (`read/missed_looks.go`).
  A split had the same fault: the style went to the last part. The first now gets it too, and is listed, since a concurrent edit cannot take it from the last.
- **Not taken:** Planning on a base that has the ID. Such a plan draws more names, so two copies of one edit could give a note different pins.
- **Cost:** No entry applies differently. On an older base, in a document with values, any deletion reads its looks twice more, and a new line feed reads on to its line's end.
- **Left:** Two sites at once, which is [desk-14](desk-14.md). A plain edit compares up to 8,192 runs, and looks for the ends of up to 256 lines that it splits.
- **Test:** `TestARewriteAcrossALinesEndKeepsItsUnseenStyle`, `TestAStyleThatARewriteHadNotSeenIsKeptOrListed`, and on random work `TestWhatOneSiteTakesBesideARewriteIsKeptOrListed` and `TestCopiesOfARewriteThatSawOtherStylesConverge`.
