# counsel-6: the Counter box changes spaces

**Open, with no marked test.** Found by an independent tester, on real processes. No fix was tried.

## How it showed
The page's Counter box gives our words the leading and trailing spaces of theirs, and so can join two words.

## Cause
`remark-form.ts` trims the box, and `counter.ts` puts back their spaces.
