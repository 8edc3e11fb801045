# Every returning site passes its requests on

Status: stands. It replaces borrowing, and [early texts](early-texts.md).

**Problem.** A returning site had three ways to serve before it had copied a busy contract. A started site passed requests on, and then made an early text. A site that was only cut off borrowed words for plain reads, and had all else wait: [6 to 9 s at 5 MB/s](../bugs/0.5/OUTAGE-1.md), and 23 to 33 s with jitter.

**The limit.** A text that can merge has 10.5 MB, and its copy begins a second after the heal. So no copy serves within 3 s at 5 MB/s. An answer from another site needs the link (0.7 s), the snapshot (0.4 s) and a round trip, and 0.3 s more for each whole text on the line.

**Decision.** Every site votes at once, passes a document's requests on, and loads the whole text when it has come. A text of one chunk is still waited for, since it comes as soon as an answer would.

## A second cut

A site that passes an answer on, and is then cut off, has only a text from before that answer. To give it would be a step back, and to refuse would break promise 6.

| option | after a second cut | |
| --- | --- | --- |
| Pass everything on, and do no more | 503, even if only a watcher was open | It is the quickest: the first edit comes 0.6 s sooner. |
| Pass on, but borrow for plain reads | 503 once an edit or a watcher's pull is ahead of the loan, which under load is always (by our reading) | An independent check also timed its text at 2.6 to 3.3 s. |
| **Keep the newest words, and hold answers back until those include them** | The kept words, marked stale | Chosen. |

So one piece of borrowing remains, in another form: `node/kept_words.go`, `ops/docs/kept.go` and `kept_reads.go`. It needs no versions. Another site answers only once it has all that was committed before the question left, so words that were asked for after an answer came include that answer.

- Plain reads are answered from the words. Any other answer waits for them for up to 0.6 s, and is dropped as lost if the cut comes first.
- A watcher's pulls bind nothing, so a site that only had watchers still gives its earlier text.
- Searches and lists may have the earlier text too, until a change, a search or a list has been passed on. From then on the text would be a step back, and is let go.
- A started site keeps no words. At a takeover that would fetch thousands of texts twice.

## Wrong guesses

- **We let the earlier text go only after a change.** An independent check then saw a search go back to the text from before the outage, with no second cut: the site that had answered was paused, and the third was never asked. A read now goes on to the third site.
- **We held every answer back, reads too.** An answer that has waited 0.6 s is stale, so it was asked for again: a fresh read took 3.4 s and the text 4.3. With reads answered from the words they took 2.6.
- **We left calls that could not be passed on to wait for the copy.** An edit that came just before a second heal then took 4 s, and reads just after a second cut took 3. Such an edit is now refused at once, and such a read gets the earlier text at once.
- **A retry that the cut-off replica recognised** named its newest version, which no text there had, and so ended all stale reads. It now gets 503.
- **We took the killed site's slow watch for a fault of the feed.** It showed in both of our runs under Peak: 5.4 and 3.3 s. A feed has one pull under way, so its staleness is up to two round trips, and a status is stale once they take 0.5 s. In one traced return of a cut-off site, answers of 160 bytes that took no time to make arrived up to 0.9 s late, all at once. The three cores, shared with the load and the links, were 90% busy. We did not prove that as the cause.

## What was deleted

| | what it gave | |
| --- | --- | --- |
| [Early texts](passing-on-early-texts.patch), 940 lines with tests | A started site's own copy after 4 s and not 7, by an independent check. Ours came after 6.7 s without them. No client waits for that, unless it says `local=true`. | Images are no longer cut at their details. A node of 0.4 copies an image without marks whole, as it always did a small one. |
| [Borrowing](passing-on-borrowing.patch) | A plain read at a healed site after 1.1 s with edits paused, where it now takes about 2. Under Peak it took 2.0 to 8.6. | The kept words are about as long in code, so this is no saving. |

The patches undo the commits "Delete early texts" and "Have a site that was only cut off pass its requests on too", and apply to those.
