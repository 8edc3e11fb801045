# Word files: change nothing that was not touched

Status: partly replaced: the pins, by [Word files on sheets](word-on-sheets.md): an export that weaves one sheet, hidden words as objects, and what Word shows.

A firm's contracts arrive and leave as .docx. The commonest complaint against other editors is that opening and saving alters what nobody edited.
So the first aim was an export that is the same as the import, for files that we have never seen. The second was that structure merges as the text does.
[docs/word.md](../../docs/word.md) and [docs/structure.md](../../docs/structure.md) say how things are; this says why. Word itself was not tried.

Figures are for two files of 3 million characters, on a busy 32-core machine. **Generated** (`prose.WordContract`) has 59 MB of XML, 16,070 paragraphs, thousands of references and notes,
2,093 tracked changes and 710 comments. **Repeated** is Common Paper's cloud service agreement, 55 times over: 38 MB of XML and 23,980 paragraphs.

| on three real nodes | generated | repeated | target |
| --- | --- | --- | --- |
| import, to the acknowledgement | 1.8 s | 1.6 s | 5 s |
| export | 0.5 s | 0.4 s | 5 s |
| a node's heap, beyond the same plain text | 11.2 MB | 7.8 MB | 15 MB |
| the structure of 60,000 characters | 29 ms | 35 ms | |
| a search, with labels | 27 ms | 14 ms | |

Later, at 608a663, we took the playground's contract of 3 million characters on a quiet machine of 8 cores, with all three nodes and Peak's 2,000 edits/s on it. It has 16,664 paragraphs, and no tracked changes.

| | three runs | target |
| --- | --- | --- |
| `quillmesh import` of another copy | 1.74, 1.77, 1.71 s | 5 s |
| `quillmesh export` of the one that is being edited, twice in each run | 0.58 to 0.92 s | 5 s |
| a wiped site, from its launch until it served the whole text, not stale | 1.53, 1.68, 1.54 s; at 2b3ce56, 1.53, 1.64, 1.48 | 3 s |

That is `quillmesh bench catch-up --fault wipe --behind 40000 --doc contract` against `quillmesh dev`, with the clauses marked as in `web/browser/bench.ts`, after about 160,000 edits.
The snapshot was 25 MB. Those links have the standard delays and no limit on bandwidth, and [a plain contract takes longer on separate machines](conflicts.md#on-real-nodes).

## Exactness comes from a hash, not from the model

One way to be exact is a model that holds everything: each run's boundaries, editing-session IDs and spelling marks. The generated file would then need a pin for every 17 characters, and any gap in the model would be a silent change.
Instead the model joins equal runs and forgets that noise. The import keeps the file, and a hash of the XML that an export would write for each paragraph. An export writes each paragraph afresh,
and copies the file's own bytes wherever the hash is the same. Every file that we have comes back byte for byte in every part, and so does whatever the fuzzer gets accepted.
A mistake in the model can only reach a paragraph that somebody changed. `TestRewrittenParagraphsLoseNothing` changes them all, to look for such mistakes.

## Our own XML reader

The plan was `beevik/etree`. It builds the whole tree, and gives no byte ranges, which the copying needs. `encoding/xml` gives ranges, but its tokens alone go at 39 MB/s: 1.5 s for the generated file, before any work.
`docx/ooxml` goes at 239 MB/s with each paragraph's tree built (`BenchmarkReadXML`), and holds only a window of the part. It checks well-formedness, and refuses document types.
etree was never built in, so there is no figure for it. The tests read the exports with `encoding/xml`, so that our reader is not its own judge.

## Where inserted words land

A replaced bold word should stay bold, and a word typed before it should not be. The text puts both inserts in one place, so no single pin can tell them apart.
A boundary is therefore two pins, one on each neighbour. It follows the character after it until that is deleted, and then falls back to the one before. Links, fields and content controls use the same anchors.
One case stays wrong, and a test found it: replace the bold word, and then the words directly after it. Both neighbours are then gone, just as if one edit had replaced both.

## A plain newline has no pin

A plain edit is admitted without looking at pins, and should stay so. So its `\n` takes the properties of the next mark.
Taking the next *live* mark fails in a common case, found on paper: split a clause, delete the second half, and the first half becomes whatever follows. Dead marks therefore count.
An edit of structure removes dead marks, and first gives a mark to the paragraph that leaned on one.

## Tables are not stored

A stored grid can disagree with the text after a merge. So each paragraph names its table, row and column, and a cell reaches to the next one in its row.
A missing cell could have been drawn empty, but it would have no `\n` to type before, and an export would gain paragraphs that the text lacks. Its neighbour widens instead.

## Memory: a wrong guess

I expected some 30 bytes a pin. The text interns pins' data, so a pin costs 16 bytes if its data is shared and some hundreds if it is not, and at first every pin had a serial number.
My first benchmark hid that: it said 10.9 MB, because the document that it compared with was still alive, and shared the data.

| generated file | beyond plain text | the text's own estimate, in all |
| --- | --- | --- |
| a serial number in every pin | not measured soundly | 41.5 MB |
| boundaries ordered by the text, and paired by their IDs | 24.2 MB | 19.9 MB |
| the data of marks and items in packs, found by pin ID (`structure/packed.go`) | 11.8 MB | 13.3 MB |

## An import is one entry

Creating the document and then editing it would leave an empty document after a crash or a refusal, and the retry would get 409. So an edit that has seen no version of its document creates it.
Imports share one edit ID, so the rule of one content to an ID picks the winner of a race. If a site is lost during that very race, both may be kept, as for any ID, and that document's structure was then unsound, until [the second review](../measurements/security-review-2.md).

## References

The first rule brought a reference up to date whenever its text looked like a number but differed from ours. Random edits showed that this also undid people's changes to such text.
Now a reference is left alone while its clause has the number that it had at the import.

## What the outside tools said

`make word` agrees with pandoc on both views of all twelve real files, and with LibreOffice on every label of the eleven that it opens, and on 3,363 in a generated contract.
pandoc 2.17 drops the text of simple fields, so the check unwraps those first. Eight small files of unusual numbering showed four differences from LibreOffice 7.4.
We now follow it in restarting a list only once. We keep three: it ignores `isLgl` and `lvlRestart`, and forgets a level's overridden start when a higher level restarts it.

## Left slow

A read of structure goes through all the paragraphs, for the labels. It was 48 ms, and is about 20 ms in `BenchmarkView`. An index that follows edits would make the cost follow the range, and has not been built.

A search did the same. Keeping the labels of a version would not help, since at Peak nearly every search reads a new one.
A label depends only on the paragraphs before it, and on the next mark, so a search now stops there after its last match (a0c9d92).

| `BenchmarkSearch`, one run each on a busy machine, ms | before | after |
| --- | --- | --- |
| no match | 0.23 | 0.03 |
| a common word, all of whose matches are counted | 13.1 | 5.4 |
| one match, in the middle | 7.3 | 3.8 |
| one match, at the end | 7.6 | 7.3 |

Under Peak, 15 searches for that common word took 14 to 43 ms before, and 15 more 7 to 19 ms after. A read of structure took 19 to 44 ms.
**So a search that finds something in a long Word document still misses the target of 1 ms of CPU.** Meeting it needs that index.
