# A reply to a resolved thread was seen by nobody (N9)

Status: fixed.

The law: a thread is resolved only by someone who had every reply.

| option | verdict |
| --- | --- |
| The page sends a reopening after its reply | It leaves out agents and other clients, and the page may not know of the resolution. |
| Count a reply's time against the resolution's | Clocks decide nothing here. |
| A resolution records how many replies it had, and readers compare | Exact, but a node of 0.3.1 would list every such thread otherwise. |
| Each reply brings an ordinary reopening, in the same edit | 0.3.1 reads it, and of two rivals a reopening wins. But a resolver who has seen one of two concurrent replies follows more pins than the other reply does, and wins. |

The last two are used together. The count is in two trailing fields, which 0.3.1 skips. So the releases differ only after that race of three, until the upgrade ends, and then the thread is open. A reply that a node of 0.3.1 takes reopens nothing, at any site.
`TestAThreadIsResolvedOnlyBySomeoneWhoHadEveryReply` plays 2,000 seeded histories at three sites. 0.3.1 was started on disks with such threads: it listed the same states, could change them, and this build then agreed.

That settles the race between sites, but not between people: the site may have a reply that the resolver's card does not show yet. So the page sends `replies=N`, and a thread with more gives 412.
A version in its place would expire while the decision waits in the outbox, and the IDs of 500 replies do not fit in a URL. The count misses one case: a reply is deleted and another made, both within the moment that the card is behind.

Resolve now sends what is typed, and the outbox keeps a thread's replies and decisions in order. The box keeps the focus during the click, since losing it moved the button from under the pointer.

Not covered: a reply that comes in the other side's file reopens a resolved thread as before, but not one that is resolved while the file is being read.
