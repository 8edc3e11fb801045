# The second security review

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

An independent review, by someone who wrote none of it, of what was added after 0.1: sign-on, shares, walls, the audit log, the model gateway, Word files, reviewing, history and erasing.
I read the code, and attacked secure clusters of real processes on loopback. Each fix has a test or an attack that failed before it.

I found no way to read or write a document beyond a role, a scope or a wall, and no way to get tokens that are not charged.
What was serious was memory, and what a clean export leaks.

## A few bytes could ask for gigabytes

The budget counted what a request brings and what an answer takes. The new features make large things in between.
These are single runs of `quillmesh attack --memory 512MB`, of 8 or 10 s. The machine's load was about 100 on 32 cores, so the gaps say little.

| attack | cause | peak before | after | longest gap before | after |
| --- | --- | --- | --- | --- | --- |
| `suggestions` | A suggestion of 100 bytes keeps up to 4 MB of old words, and a batch built them all at once. | 1,763 MB | 370 MB | 3,589 ms | 156 ms |
| `comments` | A page's limit of 1 MB left out the replies, of which a thread may have 8 MB. | 800 MB | 394 MB | 636 ms | 498 ms |
| `word-files` | Relationships, the list of parts and large elements were read without being counted. A folder's name of 60 KB was copied for each of 20,000 relationships. 3,000 nested fields were shown again in each of 3,000 paragraphs. | 2,885 MB | 458 MB | 224 ms | 270 ms |
| `going-back` | A block of history is as large as its edits, and eight were unpacked at once. A revert's old words were not counted. | 831 MB | 417 MB | 729 ms | 385 ms |
| `formatting` | A plan for 50,000 paragraphs was counted as a read of them. It stayed within the budget, narrowly. | 488 MB | 399 MB | 300 ms | 395 ms |
| `conflicts` | Nothing: the limit on a client's share of the node's time stops it. | 181 MB | | 95 ms | |

The cure is one mechanism, the loan (`node/loan.go`), which the import already had in its own form: a request borrows from the share for answers before it makes something larger than itself.
I considered giving each name one turn at a time for such work instead. That needs no estimate, but without security all callers have one name, so it would have queued every client behind one.

An export could not borrow as it went, because it already holds an estimate, and a name's second piece must fit in half of what is free. So the import records what reading the package took, and each export adds that to its estimate.
Its output is now cut off at the estimate. Three smaller cases were found by reading and fixed: a field's code was joined in quadratic time, a batch could answer with 1,000 wordings of 256 KB, and a model's answer with `logprobs` was counted as 8 bytes a token.

**`comments` still failed the bound on gaps on this machine.** In runs of 15 s at 512 MB and at 1 GB, the other five attacks passed, and it gave gaps of 704 and 929 ms, with peaks of 473 and 907 MB.
A profile showed each list copying its replies twice. Without the copies the peaks were 357 and 574 MB, but the gaps were 688 and 571 ms, at a load of about 150.
The node's loop used 0.54 s of CPU in 14 s, so its slow turns were waits and not work. I did not find out whether it waited for a core or for the collector. [On a quiet machine](../decisions/containment.md#all-the-attacks-again-on-quiet-machines) it later passed eight runs of eight, with gaps of 126 to 351 ms.

## A clean export kept what had been deleted

Delete a clause that has a footnote, a picture or a link, and export clean. Word shows none of them, but they were all still in the archive, with the thumbnail of the first draft and its author's name.
A clean export now notes which notes and relationships its parts still name, and drops the others, with the parts that only they led to.
It takes any quoted value as a mention, because a picture kept by mistake does less harm than a file that Word refuses.

## Smaller things

- A credential that may only suggest could share the document with someone else as an editor. It can no longer change shares.
- An ambiguous `replace`, and the `current` words of an outdated edit, showed text and left nothing in the audit log. Both are now openings.
- When two imports of one name were both kept, their definitions and packages were mixed, and the export was a file that Word would refuse. The import with the lesser pin IDs now has the structure, and the other's is passed over. My first test had the files in one order only. In the other, the loser's comments took the numbers of the winner's, so an export now writes its comments and tracked changes as new ones. This is a choice made on reading, so it needs no new entry and is the same at every site.

## What held

- **The gateway**, by reading. A call's debt and an ordinary hold are kept apart, so a receipt with its signature cut off cannot pay a debt cheaply. The signature covers the document and the owner.
  The URL is the operator's, no redirect is followed, only two headers are passed on, and unknown fields are refused. The spend's CSV escapes formulas.
- **Sign-on**, by reading: state, nonce and verifier come from one secret; the online key makes only readers and editors; the redirect must be the cluster's own. Every new route goes through one check, which [the table](../../docs/permissions.md) tests.
- **The editor**, by reading: it builds no HTML from strings, a file's colours and fonts are filtered before they reach a style, and a link's address is only a tooltip.
- **Erasing.** I imported a Word file, made a conflict, a title and a revert, had every site index the history, and erased the document. After 1.5 s the words were in no node's files, and history, structure and export gave 404.
  Indexing runs as a tracked job, so one that is under way cannot write after the last deletion.

## Left

- An imported file names its own authors, so an editor can make a suggestion appear to be a colleague's. Its ID begins with `word-`, and the import is audited.
- Model calls are in the ledger and not in the audit log. A call that the provider refused is in neither, though the provider has seen its text.
- A request that is refused with 422 `no_match` tells its sender that some words are absent, and records no opening.
- Work on structure is not broken off at the deadline. I capped the two quadratic cases that looked worst, and do not claim that there are no others.
- After a race of imports, the loser's tracked changes are still suggestions, and accepting one may give its words the wrong formatting.
- A clean export keeps hidden text, custom XML, building blocks and most properties.
- Shares, reported debts and per-document counters are outside the budget, as before. I wrote no attack on shares or on model calls.
