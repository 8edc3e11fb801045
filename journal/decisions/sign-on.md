# Single sign-on

Status: stands.

**Problem.** People pasted a 360-character token into each tab. A firm wants its own provider, with its second factor and its groups. But editing must not depend on that provider, or on one site.

## Decisions

None of these was a matter of measurement.

**Exchange the ID token, once.** Taking the provider's tokens on each request would tie every node to the provider's keys and to tokens that last minutes. A node instead issues one of our own credentials, for 12 hours from the login.
The price is that disabling someone at the provider, or changing their groups, takes effect only then. `quillmesh revoke` is immediate.

**A second key.** Until now no node could sign anything. The limits on the new key are in the verifier, not the issuer, so they bind a thief too: readers and editors only, default bounds, at most 7 days, and no date in the future by which to outlive a revocation.
All nodes share it. A key for each node would spare people a new sign-in after a theft, but the thief of any node has every document already.

**No state, and no cookie.** The usual way keeps the state, nonce and PKCE verifier in a session or a cookie. A session is at one node, and a cookie belongs to one host, and either may be down when the person returns.
The tab keeps one random secret, and all three are hashes of it, so any node can finish. The provider returns to the page itself, which posts the code, so no credential is ever in a URL, and the node takes no address to go back to.

**One ID for each login.** The three sites are three origins, and each keeps its own credential. With random IDs, signing out at one would leave the others, and the provider's session would sign the person straight back in.
Revoking the name would end their other computers' work. So the ID is a hash of the name and the provider's `auth_time`. One revocation ends the login at all sites, and a silent sign-in yields the revoked ID again.
A provider that gives no `auth_time` gets an ID for each sign-in. These revocations are forgotten after 7 days, or the list would grow by one for each person each day.

**Each group's role keeps to its documents.** A credential had one role and one scope. Joining the groups' scopes would have made a reader of everything who edits `tax-*` an editor of everything. So a grant now has a second scope, only for reading.

**Real names.** A name begins every edit ID, which must be ASCII, so the real name is a second field. It alone cannot be the author: two people may share it, which would hide their conflicts, and many providers let people choose it.
The author is `Åsa Berg (asa)`, and a real name cannot have brackets. Someone whose real name changes has two authors in the history.

## What the test found

`web/browser/sign-on.test.ts` runs Chromium, three secure nodes and npm's `oidc-provider`, whose ID tokens it alters and signs again on their way to the node.
Its first run showed that nobody with a real name could save: the editor sent the name that it displays as the edit's `author`, and the node refused it. No test of the API alone could have seen that.
It also showed that after signing in again, keystrokes went nowhere: the text never got the focus back. Closing the dialog properly restored the focus but not the caret, and lost the first few keys. The editor now restores both itself.
No other provider has been tried.
