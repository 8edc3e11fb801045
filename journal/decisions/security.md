# Security: nothing to ask, and little to steal

Status: stands.

Two needs shaped this. A site that is cut off must still judge its clients, so a check can ask nobody. And it must not slow an edit.
Figures are from a shared machine that was busy with other work.

## Keys

`quillmesh init` makes a certificate authority and a key that signs credentials, and both stay with the operator. A node gets its own key, its certificate and two public keys.
A shared secret (HMAC tokens, a gossip key) would have been less code, but then one stolen node could mint administrators.
Certificates are P-256, because browsers refuse Ed25519 ones, and last two years, because Apple's systems refuse more than 825 days.

Nodes reach each other through proxies, so an address proves nothing. Every node's certificate carries one fixed host name, which lets Go's ordinary verification run unchanged,
and its common name is SITE/NODE, which both ends compare with the hello. A dialler checks before it sends a byte of ours. Gossip rides on the same links, so it needs no key and no UDP port.

## Credentials

A credential is a JWT, signed with Ed25519: a name, a role, scopes, bounds, an expiry and an ID.

| `BenchmarkVerify` | |
| --- | --- |
| checking the signature | 65 µs |
| a token seen before, with expiry and revocation | 0.10 µs |
| the same, counted against its bounds | 0.18 µs |

At the Hot load's 50,000 edits/s the signatures alone would take three cores, so each is checked once. Only genuine tokens are remembered, so a stranger cannot fill the cache.
The bounds live in the cached entry. That is safe only if a credential has *one spelling*, and base64 offers several: Go's decoder skips line breaks even in strict mode,
and the last character has spare bits. Either would have given a client fresh bounds at will. Both are refused, and a fuzz target holds that exactly one string verifies.

A name cannot contain `:` or `/`, and an ID must begin with the name and one of them, so `alice` owns nothing of `alice2`.
A revocation names an ID, or a name and a time. The issue time is in milliseconds, so that a name can be revoked and given a new credential in the same second.
That compares the operator's clock with a node's: a credential signed on a fast clock just before the revocation outlives it, and must be revoked by ID.

## What TLS costs

| | plain | TLS |
| --- | --- | --- |
| acknowledgement at Varnholm, p50 of 100 in a row, standard links | 84.1 ms | 84.7 ms |
| Northmoor ready after a restart, 3 MB document (4 runs) | 0.80-0.89 s | 1.11-1.12 s |
| the same on an empty disk | 0.89-0.90 s | 1.09-1.11 s |
| a node's resident size after those edits (one reading) | 82 MB | 88 MB |
| 7 MB over real TCP at 240 ms, lanes dialled on demand | 1.44 s | 1.63 s |
| the same, lanes dialled ahead | 1.16 s | 1.05 s |
| a 200-byte message, in a stream of them on loopback | 0.53 µs | 0.59 µs |

The first four rows are real processes behind delaying proxies, with no other load. The cost is one round trip for each new connection, and little else.
Session resumption would not save it, since Go has no early data over TCP.

## Limits

- Nodes trust each other. A node that is taken can read and alter every document, and as a relay it sees the messages of others and vouches for their origin.
- A node's certificate could not be revoked until [the review](../measurements/review.md). `docs/security.md` has the limits as they now stand.
- Bounds are counted at each node, so a credential gets them once for each node.
- A forged token costs a node a signature check, and a stranger on either port a TLS handshake. Nothing bounds those by address.
- `/metrics`, `/healthz` and `/readyz` need no credential.

## A second review, of the release's changes

An independent reader attacked what had changed since 9782ed1, and found one serious regression. We had made TLS handshakes [take turns](node-recovery.md), and a handshake could not leave that queue, even once its connection was closed.
A stranger who replayed one P-521 hello for 10 s kept new clients out for 61 s more; with 60 KB hellos a node grew by 5 GB in 4 s. Now closing ends the wait, and the client port takes only X25519 (with or without ML-KEM) and P-256.
On the reviewer's copy of that fix, the first flood left the node at 79 MB and answering in 2 to 5 ms; the second levelled off at 1.9 GB, but another reader got it to 6 GB by filling the hello with protocol names, so a hello is now refused beyond 8 KB. That flood then peaked at 169 MB, and every probe was answered within 19 ms. Unread watchers beside honest ones, revocation of open watches, scopes, and hostile edits with pastes all held.
The changes to the store were not reviewed.
