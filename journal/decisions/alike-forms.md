# Quotes, spaces and line ends that look alike

Status: stands.

In a public cloud agreement, a search for `Customer's` found 8 of 26: the others have a curly apostrophe. `replace` refused those, and any quotation over a Windows line end.

| option | |
| --- | --- |
| make the stored text plain | changes a contract's characters, and what goes back to Word |
| try the exact words first, and others only if they are absent | an agent that read a curly one and typed a straight one would silently change another place |
| search for the longest stretch with no such character | a space is one, so the leaves' filters would get a single word |
| **unify the words and the text as they are compared** | chosen. A quotation that was unique only by its forms is now ambiguous, which is a refusal and not a wrong edit |

Unifying keeps one code point for each, so offsets are still counted in the window. `\r\n` is the exception, and its halves may lie in two leaves. A leaf with a `\r` therefore has no filter, and is always read. Imports no longer bring any.

A replacement compares the quotation with the new words, and takes the text's own characters wherever those two agree. The comparison is counted in steps, so every site makes the same edit of a retry.
`import --replace` uses the same function, so that making a file's line ends plain changes none of the text's.

## Cost

`BenchmarkAgedContract`, old and new in turn, three times each, on a busy machine, in µs:

| | before | after |
| --- | --- | --- |
| a passage | 367, 857, 1,061 | 607, 391, 498 |
| a quotation | 610, 1,082, 1,337 | 1,562, 638, 909 |
| two words | 711, 1,199, 1,806 | 1,405, 865, 1,213 |
| a word that is everywhere | 8,829, 8,265, 6,880 | 7,999, 10,016, 10,556 |

Only the last, which reads the whole text, differs by more than the noise. A first version that stored every byte again took about 1.6 times as long as before there. An edit does none of this work.
