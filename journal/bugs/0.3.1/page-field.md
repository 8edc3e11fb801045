# page-field: a page's field in the body went from 1 to 99999 unlisted

- **Found by:** a tester of the fix for [reply-field-1](reply-field-1.md).
- **How it showed:** The reply had no suggestion and no notice.
- **Cause:** Any number of up to five figures passed for a page.
- **Fix:** Outside headers it is a notice if it lies past their file's last page. That is the count which the file states, or else the count of its characters, from the highest start of any section. A number within that cannot be told from a computed one, and never enters our text.
- **Cost:** None.
- **Test:** `TestAPageThatTheFileCannotHaveIsListed`.
