# quoted-slow-1: replacements get slower with each one that has kept a reference

Found by a tester of the fix of [references-lost-1](references-lost-1.md), which caused it.

## How it shows
In a document of 6,000 clauses, each with a reference, one client replaced 4,500 of them, each by a patch that quoted its clause.
On crowded cores an edit's CPU time at three sites grew from 4 to 12 ms, where it had stayed at 4. Some edits got 503 `overloaded`, and deletions of paragraphs were then as slow.

## Cause
Each such patch leaves a pin that retires the items which it copied. An edit that looks at any items reads all those pins in the document (`readFates`), which took half of a profile.

## Not fixed
The fix was kept, since without it each of those patches silently removes its references and links.
Since [references-8](references-8.md) it stops at 1,000 such pins, which bounds the cost.
Reading only the pins that matter needs an index by item, and it was too late to build one safely. No fix was tried.
The modes `if_unchanged` and `suggest` change only what differs, and so should seldom leave such a pin.

## Test
`TestBugAReplacementReadsMoreWithEachOtherThatHasKeptAReference` (removed in 94a1aa19) counts the pins that are read.

## Since 0.3
The rule for plain edits reads only the lines that it touches, and the code that this was about is gone.
