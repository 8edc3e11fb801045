# The WAL goes past the page cache

Status: stands.

## The problem

The WAL and the store were 15% of a node's time at Peak, and an edit sent 7,000 bytes to the disk where one block for each sync would be 1,800. Until Pebble reuses its files, each sync also commits the file system's journal.

## Options

| | verdict |
| --- | --- |
| [A segment log of our own](disk-log.md) | No. It saved 4 to 9% of the CPU, for a second durable format. |
| Open the WAL again with `O_DIRECT` and `O_DSYNC`, and fill 3 MB at once | The prototype. In six runs on eight shared cores, the busiest node went from 1.03 cores to 0.95, and the acknowledgement from 2.4 to 1.8 ms above the floor at p50. But it bypassed `vfs.FS`, so no simulated disk could see its writes. |
| **Write whole blocks through `vfs.FS`, and ask for `O_DIRECT` on the same file** | Chosen. Every test of the store runs this code. A file is filled 256 KB at a time, with the write that needs the room. |

It makes two system calls for each sync where the prototype made one. That should matter only on a disk that has a volatile cache and can write through it, which we could not try. The chosen form was timed only [together with two other changes](peak-tail.md).

A file system that refuses the flag, or a direct write, gets the same blocks through its cache.

## Power loss

Each sync writes the last block again, with the same earlier bytes. The page cache did that too, so nothing new is asked of a disk.

The test's disk keeps writes in a volatile cache, and makes 512-byte sectors durable in any order. The power fails in the middle of syncs, and each life starts on what the last one left, with new and reused files.
Every acknowledged commit must be there, whole. Forty lives of 300 commits passed, and the test runs four. It fails without the sync, and if the last block loses its earlier bytes.
It does not model a disk that garbles the sector which it was writing. No real machine's power was cut with this code.
