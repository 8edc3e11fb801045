# What one reader can cost the HTTP front

Status: stands.

**Problem.** A security review found that a reader's credential was enough to take gigabytes of a node's memory, to stop other people's searches, and to stop their pastes.
`go test ./internal/front/api -run Hostile -hostile -v` repeats each attack on real processes, with security on and `GOMAXPROCS=4`, while another reader searches a 3 MB contract.
These are single runs on a busy machine. Memory is the node's resident size before the attack, and at its peak.

| attack | | answers | longest | memory, MB | the other reader's searches |
| --- | --- | --- | --- | --- | --- |
| a redline of 128 MB | 0.1 | 200 | 13.1 s | 535 to 4,810 | 2 refused; up to 4.2 s |
| | now | 413 | 4 ms | 540 to 540 | up to 12 ms |
| a redline of 32 MB | 0.1 | 200 | 3.2 s | 215 to 1,275 | up to 3.0 s |
| | now | 200 | 0.21 s | 225 to 256 | up to 9 ms |
| 50 redlines of 16 MB at once | 0.1 | 5 served, 45 got 503 | 4.5 s | 166 to 814 | 1 of 3 refused; up to 4.0 s |
| | now | 22 served, 28 got 503 | 1.2 s | 165 to 487 | up to 38 ms |
| an outline of 96 MB of headings | 0.1 | 200 | 22.5 s | 456 to 4,942 | 5 of 6 refused |
| | now | 413 | 2 ms | 430 to 430 | up to 11 ms |
| an outline of 24 MB of headings | 0.1 | 200 | 5.6 s | 214 to 1,106 | 1 of 2 refused |
| | now | 200 | 32 ms | 208 to 209 | up to 12 ms |
| 200 searches of that text at once | 0.1 | 1 served, 199 got 503 | 6.1 s | 213 to 1,169 | 1 of 2 refused |
| | now | 23 served, 177 got 503 | 4.1 s | 186 to 300 | up to 268 ms |

The last attack was not in the review. A search built the same list of headings as an outline, to name each match's section.

## Outline and search

The index of headings took 40 bytes for a heading of three. It is gone: an outline or a search scans the lines, and keeps only its page. We expected to need checkpoints to keep a repeated search fast,
but in `BenchmarkContract` it took 98 µs without the index and 120 µs with it, which is within the noise.

## The redline

It made a token of every character of both texts before it looked at the clock. It now skips the lines with which both texts begin and end, makes no tokens where one side is empty,
and reports a piece whole if it has over 2 million tokens or 262,144 different ones, as it already did at its deadline. The answer is written in pieces. On the 3 MB contract `BenchmarkContract` finds the same changes, and is no slower.

## A limit on size

All three still copy a whole text, so a text of over 33,554,432 characters gets 413 before it is copied. In 0.1 such a text could be searched. Working on the document in place would lift the limit, and was not tried.

## Turns

Heavy work took turns in one queue, so one caller's 200 requests all stood before the next caller's one. Now a name has only as many requests in the common queue as there are turns.
Redlines have turns of their own, which also cover copying their texts, since one may work for 1.5 s.

## Half-sent bodies

A reader who half-sent 241 bodies took all 128 MB, and 20 of 20 pastes by someone else got 503. Now all 20 get 200, in up to 11 ms. A name may hold no more than it leaves free,
which is the dynamic threshold that switches use for shared buffers. A fixed quarter each would need no more code, but four names would take everything, and one honest client could paste only twice at once.

## Listing named versions

A label is the first line of its copy, so a listing loaded every copy. With 100 versions of 3 MB, after a restart:

| | time | memory, MB | documents loaded |
| --- | --- | --- | --- |
| 0.1 | 355 ms | 50 to 370 | 101 |
| now | 17 ms | 48 to 53 | 2 |

The labels are now also in one small hidden document. One line after each success would not be enough: when a site is lost in a race for a name, both copies are kept, and the lost site never writes its line.
The listing would then disagree with the `GET`. So a line also goes before each attempt, and a name with two different labels is read from its copy.
The price is two more round trips: naming the 3 MB contract on the standard links went from 0.55 s to 0.71 s (medians of seven).

## Not done

- A plain read of a whole old version takes the node's turns for rendering, which are still one queue for all callers.
- These bounds are fixed, and are not drawn from one budget for the node.
- Without security all callers are one, so none of the sharing applies.
