# Requests that were half understood

Both come from the rule that unknown fields are ignored.

## `early-clients`

A node of 0.3 answered a request with a newer filter as if it had none, and made a comment without its mentions.
Comparing the two releases' OpenAPI files gave what is new on old routes: `matter`, `month`, `needs`, `order`, `replies`, `check_structure`, `mentions`, new values of `by` and `from`, and five that are harmless or not our clients'. `order` and `replies` had not been noticed. The test repeats that comparison.

Clients now send such a request to `/v1/since-0.4/…`. A node of 0.3 has no such path, and does nothing. The client asks each other node once, and then gives 409 `format_off`, which programs already expect in an upgrade.

| not chosen | why |
| --- | --- |
| a header in new nodes' answers | It comes too late for a write. |
| asking a node for its release first | Behind a balancer, or across a restart, the next request reaches another. It also costs a round trip. |
| sending every request by the new path | Ordinary work would fail at old nodes. |

A new node also passed `replies` on to a host of 0.3, which resolved a thread with an unread reply. Until format 13 is on, the node that takes the request counts them too.
The page saves a comment without its mentions when it gets `format_off`, and now says so.
A host of 0.3 still leaves out `words_only`, which the page treats as it does when no site answers. A model call's `Quillmesh-For` is sent by a provider's SDK, whose base URL can have the new path.
The first build of 0.4, 5579637ab, lacks that path too, so today's clients take it for an older one.

## A misspelt restriction

`{"restriced": true}` lifted a matter's restriction, and `{"limit": 9, "agent_limt": 4}` removed a budget's cap for agents.
A body now gets 400 if it leaves out a field that now restricts, and has an unknown one within a third of its letters. At first any unknown field counted, which refused `{"limit": 9, "note": "x"}` against the API's promise. So `{"private": true}` is ignored, and lifts a restriction. The fields of a `GET` count as known, so that its answer can be sent back with one taken out.
The change names the version that was judged, so a restriction that comes meanwhile is not lifted. A keyed retry still gets its first answer.

Refusing every unknown field would break the API. So a slip in a new matter's first `PUT`, or in a new wall's `names` or `groups`, is still ignored: it lifts nothing, though it restricts less than was meant.
Shares, caps, prices, titles, the limit and retention require their field. A legal hold has no body, and a reservation's default only shortens or lengthens it.
