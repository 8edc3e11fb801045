# known-32: a site that is cut off during a refill cannot serve the texts that it has not copied

Known since [texts were copied apart from snapshots](../../decisions/chunks.md), and listed by an independent check of f9f5be0. **Open, but fixed for a node that had the text on its disk and has kept running.**

## Is the contract broken?
Yes. Promise 6 says that a site which is cut off "still serves reads, marked stale". This one has said that it is ready, and answers 503 `behind`. No answer is wrong, and nothing is lost.
It takes an absence long enough to need a snapshot, and then a cut from both other sites before the text is copied. By a reading of the code there are four cases.

| before the snapshot, the text was | |
| --- | --- |
| in memory | It is served, marked stale (`Set.Inherit`). |
| not on the disk: the site was wiped, or the document is new | The site has nothing to serve. It could only put off being ready until it has every text. But it must be ready within 3 s, in which 25 MB/s bring under 75 MB. **For a larger cluster no build can keep both sentences.** |
| on the disk, and not in memory | **Fixed.** It is loaded, and served marked stale. |
| on the disk of a node that has started since | 503. Its disk may be an old copy, whose text lacks edits that this node has acknowledged. To serve that would break promise 3. |

## The fix of the third case
A snapshot replaces a document's manifest, but the old chunks stay until the gap is filled. The replica now keeps the old manifest, with the edits that it had not saved (`document/stored.go`).
A read that cannot have the new text loads that one. It takes turns in memory as any other text does, and has all that the replica had applied, so no read goes backwards.
The manifest is forgotten when the new text arrives, when a later version has been named to a client, and when the replica begins to serve.

`seekEarlier`, which makes the text from before a gap for an override, would not do. After a second snapshot that text can be older than one which was served, it is replayed from the first edit, and its memory is not counted.

## Why the other two cases have no fix
In the second, the site has never had the text, and is cut off before its line could have carried it. It could answer only by being unready for longer than promise 6 allows, and would then refuse the read as well.
In the fourth, a process cannot tell its own disk from an old copy without a seal, and so cannot know that the text has what it acknowledged. With a seal it could, if the old manifests were on the disk. That was not built.

## Cost
The old manifests may take half of the share for records, which is about 6,000 small documents at 256 MB. Those beyond it still get 503.
So do the texts of a shard that saved more entries between a snapshot's arrival and its install.

## Tests
The scenario `idle-text-in-a-refill` fails without the fix, and `restart-in-a-refill` holds the fourth case. `document/stored_test.go` has second snapshots, versions that were shown, and memory.
The simulator's own runs keep their texts in memory. So we ran 400 random scripts of cuts, snapshots, withheld chunks, retries and idle minutes under its oracle. They loaded 285 stored texts, and broke no promise.

`TestBugASiteThatIsCutOffDuringARefillServesNoRead` shows the second case.
