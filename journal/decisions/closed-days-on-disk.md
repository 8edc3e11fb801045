# Closed days of the pool's draws stay on the disk

Status: stands.

**Problem.** A shard keeps what each agent drew in each document for eight days, so that budgets stay exact if the clocks go back. [A busy day takes 16 MB](../measurements/check-of-shelved-versions.md), and the book that is ahead of the log has its own copy. None of it was in a share.

**Decision.** From format 13 each closed day already has a row of its own. Once a checkpoint has committed that row and the day's date has passed, the book keeps only a way to read it (`pool/closed_days.go`).

- A late op, or a clock that goes back, reads its day on the loop, as a cold document's record is read. A day is at most a few hundred KB in a shard. It goes again after two checkpoints.
- A snapshot copies the rows' bytes when it is frozen, and decodes none. A frozen book that read them later could find newer ones.
- The book that is ahead is made again from the applied one whenever a day goes. Marking its days one by one would have lost an op that was logged and not yet applied.
- A row that is missing stops the replica as damaged, as it does at a start.

The law is that an account which shelves writes the same bytes as one that does not, under late ops and checkpoints at random moments, and ends with one day in memory.

| option | why not |
| --- | --- |
| Pack closed days in memory, at about 20 bytes a row | It still takes 37 MB after a week. |
| Forget them, and mark their dates as lost | After a clock went back, documents with budgets would have no room all day. |
| Read in a job | Applying an entry would have to wait, for something that happens about once a day. |

**What is left.** The open day is still in no share: up to 16 MB in each of the two books. A shard that falls idle keeps its last two days until it next writes a checkpoint.
