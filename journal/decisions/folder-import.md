# Importing a folder

Status: stands.

## The problem

A firm that moves in has thousands of Word files, and `import` took one. A script around it could not be resumed safely: a 409 does not say whether this file made the document, or another whose name came out the same.

## What we chose

A document's name ends with 60 bits of a hash of its file's path and bytes ([`import_folder.go`](../../cmd/quillmesh/import_folder.go)). So a name that exists was made from that very file.

| option | |
| --- | --- |
| Names from the path alone | `A lease.docx` and `a-lease.docx` collide, as do all names in another script. A second folder with the same paths would be passed over in silence. |
| A local file that records progress | It cannot say what became of a request whose answer was lost, and it ties the import to one machine. |
| **A hash in the name** | Chosen. Names are uglier, but lists show titles. A resumed run reads every file again, and asks once for each. |

To give way to people, it times the question that it asks before each file, and rests for ten times whatever that took beyond its quickest. A fixed rate would be too slow for an idle cluster, or too fast for a busy one.
After it has failed over to a farther site, it takes the longer way for load, and is slower than it need be.

One run on the lab's links took 16 small files a second, bound by round trips. It was killed and resumed, and left one titled document for each of 600 files.
A typist's p99 was 85 ms meanwhile, and 88 before. That cluster was never short of cores, so the gain from resting was not measured.

## Using every node

One node took 14 real files a second, with eight under way, since each waits for several round trips. Now every node in `--url` has 32 under way.

- **A shard's files go to one node.** Only a shard's deciding site logs an import, and two nodes would take that role from each other.
- **A run lists its prefix once,** where it asked about each file. A resumed run still reads every file.
- **It times each node's titles,** which go the way of an edit, and rests as before.
- **Several matters are under way at once,** since a matter's first and last files would leave the nodes idle.
- **A wrong guess:** that a title which was never set has the ETag `"0"`, as a matter has. That would have spared a round trip. Every title was refused, and the refusal passed for somebody else's title.

That gave [84 files a second](../measurements/ten-million.md#importing-beside-peak), of the 200 that we wanted.
