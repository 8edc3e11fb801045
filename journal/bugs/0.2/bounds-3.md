# bounds-3: one reader's searches, or lists of documents, stalled a node and passed its budget

## How it showed
An independent check attacked the routes that no reproduction covered, with a budget of 512 MB.

- With two nodes at each site, searches for 1,000 matches among control characters took a node to 900 MB. Its neighbour took it for silent, and a bystander waited 11 s.
- With 2,200 documents, searches of their list kept the loop busy. A bystander waited 4.8 s in a node group, and 13 s on single nodes that shared three cores.

## Cause
Matches and headings were counted by a guess, and only at the node that the client had asked. They travel between nodes as JSON.
A search could also stop at 250,000 occurrences before it waited for its turn.
Any number of one name's lists were made at once, and each of the 64 shards went through all 2,000 names of each.

## Fix
Matches and headings count as they are: in answers, in forwards, and as unread. Each occurrence counts as work. A name's lists are made one at a time, and count as unread. Each shard is given only its own names.

## Tests
The attacks `searches` and `document-lists`. `TestMatchesCountAsLongAsTheyMayBeInJSON`, `TestAShortTextWithAMatchAtEveryCharacterIsHeavy` and `TestOneNamesListsOfDocumentsAreMadeOneAtATime`.
On eight cores of a busy machine, in node groups, the attacks then peaked at 241 and 301 MB, with gaps of 309 and **518** ms. On single nodes the second had a gap of 359 ms.
With six nodes on three cores the gaps were still 2.5 and 1.7 s.

## Cost
A large search or outline can get 503 when the memory for answers is in use. Under `--insecure` all lists of documents take turns.
