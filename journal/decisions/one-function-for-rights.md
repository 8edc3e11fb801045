# One function decides every right

Status: stands.

**The problem.** Matters will add restrictions, teams and refiled names to every decision about a document. Five places matched names for themselves: the API's guard, `Bars` at the replica, the list of holds, `docsOf` after a wall, and the cutoffs of the policy list. Two handlers read `SuggestOnly` straight from the credential. A rule added to four of the five would be a leak.

**The decision.** `access.Table.decide` weighs the role, the walls, the scope and the shares, and returns a verdict. The API only puts a verdict into words.

| asks | how |
| --- | --- |
| a route, and each edit of a batch | `Decide`, with the route's `Need` |
| whether someone may only suggest | `Decide`, with a need that changes the text. It takes the document, since a team's role will differ between matters. |
| the replica, just before it logs | `Bars`, which calls `decide` with the confirmed walls only |
| lists of documents and of holds | `Readable`, a `Reach` that can go to another node |
| cutoffs, and the wait after a wall | `Rule.Reach` |

The matching of a name against a scope has left `auth`, so no code can match against a credential without importing `access`.

## What we did not do

- **Send the caller to the node that lists holds, and decide there.** A node of 0.3.1 expects two lists of scopes. `Reach` has just those two fields, so the bytes are the same. `Readable` is thus a second statement of who may read. A test on 5,000 random tables holds it, and `Bars`, to `Decide`.
- **Give `Bars` the caller's role.** The record that travels with a change has none, and a role never changes while a credential lives. `Bars` passes an editor's.

**Cost.** An edit that is no suggestion now asks twice, once for the route and once for its mode. Without walls that allocates nothing. With walls it looks them up twice, which a faster path should merge into one question.

`docs/permissions.md` came out the same, byte for byte.
