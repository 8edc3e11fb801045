# What goes out

Status: stands.

## The problem

An independent trial exported a contract for the other side. The file had an agent's reason ("Client would sign at 12."), a resolved comment that began "PRIVILEGED", lost rewrites, and the footnote of a deleted clause.
The only safe file was the clean one, which has no redline. A comment could not be marked, changed or deleted.

There were two sources. The exporter was handed every suggestion and comment. And the imported file is kept whole and copied from, so it holds whatever has since been deleted.

## The review: narrow it first

`Export` begins by replacing the review with copies that have only what its edition may have (`review/outgoing.go`). No writer below asks who the file is for: a reason is written whenever there is one, and in the outgoing edition there is none.
The other option was a condition at each place that writes. That is how the reason got out: it was left out of tracked changes, and written by the one function that turns a rival into a comment.

## The kept file: prune by reference

| option | |
| --- | --- |
| Send the outgoing file through the clean export's lists of what may go out | It would lose hidden words, properties, fields and custom XML that the other side sent, and nothing untouched would be byte for byte. |
| Ask the structure which items were deleted | It ties the rule to today's pins, misses a note within a text box, and knows nothing of leftovers that came in with a firm's copy. |
| Unpack the finished file, and collect its garbage | It packs the body twice, within a limit of 4.5 s. |
| **Read the XML as it is written, and then drop what none of it refers to** | Chosen. It knows only XML. |

Pruning is by what is referred to now, and not by what the import referred to. Otherwise a deleted clause's picture would pass through the firm's copy, and count as part of the next import.
Of 27 files at hand, none had a note, or a relationship of its main part, that nothing named, so this costs no fidelity there. One had an unnamed link in a footer, and my first version rewrote that part. Headers and footers cannot be edited, so their relationships are now left alone.

The random test found a leak that I had not thought of: a link whose words are deleted stayed in its paragraph, empty, with its address.

A store of custom XML is the exception to "referred to now". Most are bound to nothing, and must stay. So one goes only if it has fewer bindings than it had at the import. A stale store that comes in with a firm's copy therefore counts as that file's own.

Reading every tag has a cost. For the benchmark's contract of 3 million characters, on three cores of a busy machine, three alternating runs took 588, 456 and 626 ms before, and 846, 944 and 924 ms after. The export allocates 304 MB, where it did 234. Nothing has been done about that.

## Marking a comment in the firm's copy

| option | |
| --- | --- |
| An attribute or a part of our own | Another program need not keep it. Not tried. |
| Initials alone | Nobody sees them, and Word's removal of personal information resets them. |
| Words at the start of the comment, alone | My first design. It leaked in one of the eight test files that LibreOffice 7.4 opens: on saving, it emptied the first paragraph of some comments, and kept their authors and their later paragraphs, one of which was a reason. |
| **Both, and either is enough** | Chosen. A person who opens the copy sees the words. |

Each reply is marked too, since a program that knows no threads turns replies into comments. A mistake falls on the safe side: a comment of theirs that has those very words is taken for internal.

## Changing a comment

Any site takes a change, so changes race.

| option | |
| --- | --- |
| Order them at the deciding site, as decisions are | A second round trip, and whichever came second would win, even if that shares what the first had withheld. |
| The latest clock wins | A wrong clock or a late retry shares a privileged comment. |
| The highest revision wins, and internal breaks ties | My first design. Two quick changes at one site outrank a rival "internal" that they never saw. |
| **A set of amendments, in which sharing counts the "internal" ones that it has seen** | Chosen. What it has seen is a subset of all, so equal counts mean that it saw each. |

Rewording an internal comment counts as saying "internal". Otherwise one tab could share harmless words while another made them privileged, and the merge would send the second.
The test of 2,000 random histories holds this against a model that keeps whole sets, in random orders and with repeats.

A bare `PATCH` that comes late cannot be told from a new one. So a request may carry an ID, which makes its retries harmless, and the revision that it read, which stops one that its client gave up on. Our clients send both.
