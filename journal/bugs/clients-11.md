# clients-11: a page from a restarted node could not reach the other sites

## How it showed

A node restarted while it was cut off. After a reload the page stayed blank, though the browser could reach two working sites.

## Cause

The page's policy lists only the nodes that the serving process has met, and the service worker replaced its good copy with that one.

## Fix

When a page lists fewer nodes than the kept copy, the service worker adds the others to its policy.
A browser with no kept copy, on its first visit or on plain HTTP beyond loopback, still gets the short list. The node would have to keep its peers' URLs on disk for that.

## Tests

The first test of `web/browser/failover.test.ts`, which failed before the fix.

## Cost

A retired node stays in a browser's policy until the cluster has as many nodes again.
