# core-2: a node whose disk was full exited a minute later

## How it showed
A tester let another program fill a node's disk. The node stopped following, and served stale reads, as it should. After about 54 s it exited, and did not recover.

## Cause
A node with too little room stops listening to the other sites, and we took it that it would then write nothing. But timers write too: idle documents get a checkpoint, history is indexed, records are archived.

## Fix
While there is too little room, a replica makes no write of its logs, begins no checkpoint, image or index, and holds back every job of the class that writes. The node puts off saving its table. All go on once there is room.

## Cost
Meanwhile, a question about history that is not yet indexed gets 503.

## Test
`TestAReplicaOnAFullDiskWritesNothingAndServesReads`.
