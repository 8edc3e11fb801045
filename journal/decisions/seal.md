# The seal

Status: stands.

## The problem
With one site away, a crash of another stopped writes until the third returned, unless that had been retired, which takes 15 s. A restart of both survivors stopped them even then.
An independent check of 7c3e0590 met both. A restarted replica cannot tell its disk from an old copy, since the two can hold the same bytes, so it needed both other sites.

## The options

| | covers | costs | |
| --- | --- | --- | --- |
| a mark on the disk at a clean stop | nothing: a copy taken after that stop has it too | | no |
| the inodes and times of the store's files | reboots too | unsafe: a snapshot of the volume keeps them | no |
| a seal kept by a neighbour | reboots too | a local round trip for each vote, and a second node at each site | not built |
| System V shared memory | crashes and restarts | no file copy can take it, but a machine has 4,096 segments, and reading one to sweep it spoils the count that would serve as its lock | not built |
| **a mapped file in `/dev/shm`** | crashes and restarts | 49 ns and no allocation for each step of a replica (`BenchmarkKeep`), and 9 bytes for each commit | chosen |

[The protocol](protocol-in-full.md#the-seal) has the rules. A resumed replica is its own successor, so the rules of a handoff do most of the work.

## What the model found
A resumption on one's own seal is little more than a pause. The model also has a seal beside an old disk, a copied seal, a seal whose process lives on, and a snapshot of the machine. Each loses an entry if it is trusted.

We had guessed that a genuine seal is always safe. It is not, if it lies on a machine that its site has left. Say that A leaves one while C is retired, and moves. C returns, and takes x.
The first machine is started again, and B loses its disk. The two take themselves for the voters, and form a view without x. The first model found that with a failover as the second fault, which was too lax: a failover needs partners that have installed a view since they started.
It takes two bad disks, but those must never form a view without the third site.
So a voter that has just resumed no longer vouches for a restarted partner. The price is that a retired site is still awaited if one survivor crashes while the other reboots, as before.

## Choices on the way
- **A commit's number is not enough.** A run on an old copy uses the same numbers again. So each commit also names its run, and a run on any disk but the current one begins a new lineage.
  That also keeps the last good disk from being marked as old when it is put back.
- **The seal has what was shown, not only what was voted for.** A site applies the others' entries before its own disk has them, and freshness relies on its remembering that. So it fetches them before it resumes.
- **A proposal names the process.** The last one may have sent speculative entries for a view whose promise never reached its disk.
- **A disk that is older than its seal is marked as restored, and not only as old.** Otherwise copying back all three sites' directories would wait for an override.
  It does wait if just two sites can tell, as when the third has rebooted.

## What is left
A snapshot of a machine's memory holds a genuine seal beside its own disk. Nothing in the machine can prove that it has gone back. Its clock is then either behind the other sites' or has been set, and the node refuses the seal in both cases.
That is a guard and no proof, so the manual says never to resume one. If the node was running in the snapshot, that was already unsafe.

A reboot or a new container loses the seal, and the node then waits as it did.
