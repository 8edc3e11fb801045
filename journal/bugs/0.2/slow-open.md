# slow-open: a request waited for the node's disk to open, and then took its usual time

Found by an independent check of 73c163b, as 14 late answers of the black-box checker's seed 930102: 503 `recovering` after 5.3 to 5.8 s, just after all nodes had been killed.

## Cause
`serve` listened on the client port, and only then opened the disk. A connection made in between waited in the kernel, where no deadline counted.
After a kill on busy cores that took about a second. Most requests are then refused at once, but an MCP tool tries again for 4 s.

That run's record is gone, so this is inferred. In two more runs of the seed, the nodes took up to 1.1 s to open their disks after the kill. In the first, only MCP calls took 4 s and then said `recovering`. No answer was late.

The same wait had no end while a disk was converted or salvaged, or hung. `/healthz` went unanswered too, so a supervisor might have killed the node in the middle.

## Fix
The port opens once the node can answer. Until then a connection is refused, and the client goes to another node.
If the start takes over 3 s, a small server has the port meanwhile. It gives 200 for `/healthz`, and 503 `recovering` for all else.

## Test
`TestANodeThatIsSlowToOpenItsDiskKeepsNoRequestWaiting` (tag `long`). The seed then ran once more, without its zip, and had no late answer.

## Cost
A client that dials while the disk opens must dial again. For up to 3 s, that includes `/healthz`.
