# Closed after a restore

Status: stands.

## The problem

A restore of every site undoes all that came after the backup. For edits that is the point. But a leaver's credential worked again, a wall was gone,
and an erased document could be read, from the moment that the nodes were ready. An independent check showed it on a real cluster. The manual said so, in one sentence.
Nothing on the disks can say what was lost, so only a person can mend it, and nobody else should get in until they have.

## The options

| | why not, or why |
| --- | --- |
| A flag for `serve`, or a file beside the store | Each node would be opened by hand, and one that was forgotten, or added later, would let people in. |
| Close whenever a node starts on a restored disk | The restore of one site loses nothing, since the other two have every confirmed record. It would stop the firm for no reason. |
| A setting in shard 0, logged by the view that finds every disk restored | A node honours credentials once its list of revocations is complete, which needs no particular shard. It would have to wait for shard 0 at every start, or be open for a moment. |
| Close at every new timeline | Two sites that restart together begin one, as at every upgrade. |
| **A record in the list of revocations** | Chosen. Every node already waits for that list before it honours a credential, saves it, and passes it on. |

## How it works

`disk restore` gives the disk a random ID, and a node notes that a disk is blank. Until its list is first complete, a node sends that note with each answer to a comparison.
A list becomes complete from the answers of a quorum. If one of those, or its own, is from a restore, and none is from a list that has stayed in use,
the node adds a record of the restore first. The note goes from the disk in the same write that saves the record.
So whoever later relies on this list gets the record with it, and a blank node is never open for a moment.

The confirmation is another record, and names the restore's ID. A late copy of it therefore opens no later restore.
The cost to a request is one atomic load.

The refusal is 503 `recovering`, and not 403: the credential is good, and clients should keep their unsent edits and try again. `/readyz` stays 200, since administrators come through the same load balancer.

A seeded test on virtual time restarts six nodes on every mix of backups and blank disks, and looks at each list from the moment at which it is complete.

## What it does not cover

- Data directories that are copied back by hand have no note, and look like a restart.
- If any node starts on the disk that it was using, the others take its list for the cluster's, and stay open.
- An administrator who was revoked after the backup gets in too, and could confirm. It is audited.
- A zip goes into a new cluster, which cannot know that it replaces one.
