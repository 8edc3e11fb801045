# Named versions and revocations are documents

Status: partly replaced: revocations as a document, by [a set at every node](revocations.md); the zip as the way to upgrade, by [full backups](backups.md).

**Problem.** Both must be as durable as an edit, reach every site, and survive snapshots, moves and wiped disks. A new kind of entry would need all of that again, and the simulator's trust again.
So each is an ordinary document with a `~` in its name, which no client can spell. Nothing below the API knows what they mean.

## Named versions

Pinning the horizon at a named version would keep every tombstone since, for ever. Instead `contract~v~draft` holds a line of JSON and a copy of the text, written by one edit with a fixed ID.
Exactly-once then decides a race for the name: a test sends three versions to three real sites at once, and one wins at all of them. Naming the 3 MB contract took 0.36 s on the standard links.

The costs: a whole copy for each name, without authors; and a name cannot be deleted. If a site is lost during the very race for a name, the contract lets both edits be kept; the label holds the text's
length so that a reader still gets one whole text, but it may be the rival's. The independent check then met that case (seed 905517342): a name that had been acknowledged came to mean another version.
Aimed at, it happened in 10 of 480 races, with one site cut off and another's disk emptied within 300 ms; with only the cut, in 0 of 1,080. Nobody left can tell which of the two was acknowledged,
so we cannot pick that one. The second copy was in the hidden document all along, and is now given as a `rival`, so that no acknowledged text is out of reach.

## Revocations

Each is a line inserted at the start of `~revocations`, so concurrent ones never cut into each other. A node reads the list's length four times a second, locally at its site, and the list only if it has grown.

What may a node do before it has read the list? Honouring credentials would let a revoked one in after every restart. Refusing all would lock out the administrator whose `override` is what the node waits for.
So it answers 503 to everything but the status, `retire` and `override`. **Limits:** a revoked administrator can use those two at a node in that state; and a site that is cut off serves reads to a credential
that was revoked elsewhere meanwhile. Short expiry bounds both. Revoking by name compares the node's clock with the issuer's; revoking by ID needs no clock.

## Browsers

There are no cookies, so with security on another page has no credential to borrow. Under `--insecure` it needs none, so a request with a foreign `Origin`, or a cross-site `Sec-Fetch-Site`, is always refused.
DNS rebinding sends neither over plain HTTP. Checking `Host` for everyone would break proxies and test rigs, so we check it only for a `User-Agent` that starts with `Mozilla/`, or a request with one of those headers.
**Limit:** a browser that lets a script set its `User-Agent` could still read, though not write, an insecure node that way. This is tested with headers, not with a rebinding browser.

## Backup

A zip of plain files rather than a copy of a disk: it can be read without Quillmesh, spans a site's nodes, and streams without knowing sizes first, which tar cannot. It is not one instant: each document is at one version, and the
ledger is read afterwards. `quillmesh restore` brings back texts and named versions through the public API. It does not bring back authors, edit IDs, revocations or the day's spending.
