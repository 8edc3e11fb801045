# A late lift of a legal hold, and ETags behind a proxy

Status: fixed. The second is listed as N19.

## A lift needs If-Match
A delayed request without `If-Match` has the same bytes as a new one ([late-attempt-1](../0.3.1/late-attempt-1.md)). For most settings that is a stated limit. A late lift lets a held document be erased, so it now gets 428.
`If-Match: *` gets 428 too: it matches the later hold as well. The branch for a bare lift that was overtaken has gone.

## Weak ETags
nginx turns `"x"` into `W/"x"` when it compresses. We compared strongly, as RFC 9110 asks, and a test demanded the 412. So every command that changes a setting failed, and blamed someone else.

| option | |
| --- | --- |
| Only our clients take the mark off | Programs that send the ETag "just as a GET gave it", as we tell them to, would still fail. |
| Our clients ask for no compression | A browser cannot. |
| Only the node ignores the mark | New clients would fail against nodes of 0.3. |
| **Both the node and our clients** | Taken. Our ETag names a setting's version, not the bytes of an answer, so the weak form says just as much. |

The node also ignores the suffix `-gzip`, which Apache adds. Ours never have a dash.
Only the page's files use `If-None-Match`, and `http.ServeContent` already compares that weakly. The Python client has no settings.

## Tests
`TestALiftMustNameTheHold`, `TestALiftThatArrivesLateUndoesNoLaterHold`, `TestAnETagNamesItsVersionAsAProxyThatCompressesPassesItOn` and `TestSettingsChangeBehindAProxyThatCompresses`.
The older test now demands 412 for the weak ETag of another version.
