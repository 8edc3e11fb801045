# How the page sends a change that is not typing

The law: what the page last says of a change is what the cluster ends with. `web/src/ui/changes.ts` keeps it.

A browser cannot tell a request that never left from one whose answer was lost: both fail alike. So once one attempt has been made, nobody can promise that Cancel stops it.

| option | why not |
| --- | --- |
| Abort the request on Cancel | The page would never learn what happened, and an attempt that a site still holds may be applied later. |
| Never stop, and tell the outcome | It is honest, but a Save that was cancelled offline would always lift the restriction. |
| Undo it after Cancel | A turn or an erasure cannot be undone, and a restriction would be lifted meanwhile. |
| Trust `navigator.onLine` | It misses a silent network and a site that is cut off. |
| Store every change, as typing is | A change of rights would be made days later, by a page that nobody is looking at. |

Chosen: nothing is sent until a fresh read has been answered, which takes two sites, as the change will. Until then Cancel is certain. After that the change is repeated under its key until it is answered, and the page says that it may have happened, and then what did.
A wall, a revocation and the end of a share wait only for any answer, since they must not be held up by a site that cannot be sure of the rest.

**Cost.** One more request before each change, with a round trip to another site. Typing, comments and suggestions have none.
If the connection goes between that read and the change's answer, a cancelled change is still made. The page then says so.

Decisions keep their place in the browser's storage, so leaving the page does not ask about them. The next page sends them.
