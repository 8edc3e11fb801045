# import-twice-1: a dropped Word file was imported twice if the connection was reset

Found by an independent check of the clients and connectors. It is [clients-new-1](clients-new-1.md) by another way.

## How it showed

A proxy reset the connection once, as the import's answer came back. The page made `lease` and `lease-2`.

## Cause

Chromium sends a request again by itself if a connection that it had used before is reset. The page saw one attempt, refused with `exists`, and took the document for someone else's.

## Fix

After `exists` on a name that a fresh read had just found free, the page always looks at who made the document.

So that this does not take a rival's file for its own, a browser's tabs import in turn, and without security an import's author is "import by" and the person's name.
At first it was the name alone. A tester of the fix found that a revert of that person then proposed to delete the whole file.

## Tests

"a Word file is imported once though the browser repeats the request unseen…" in `web/browser/failover.test.ts`.

## Cost

Two files of one name that one author imports in the same seconds could be taken for each other, now with no answer lost: the page would open the first.
That takes two browsers, a browser and a command, or two tabs at a plain `http` address other than loopback, where a browser has no locks.
