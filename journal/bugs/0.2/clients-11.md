# clients-11: a page from a restarted node could not reach the other sites

Found by an independent check of f9f5be0.

## How it showed

A node restarted while it was cut off. After a reload the page stayed blank, though the browser could reach two working sites.

## Cause

The page's policy lists only the nodes that the serving process has met, and the service worker replaced its good copy with that one.

## Fix

When a page lists fewer nodes than the kept copy, the service worker adds the others to its policy.

## Tests

The first test of `web/browser/failover.test.ts`, which failed before the fix.

## Cost

A retired node stays in a browser's policy until the cluster has as many nodes again.

## Found by an independent check

A browser with no kept copy, on its first visit or on plain HTTP beyond loopback, still got the short list. A node now keeps its peers' URLs in the row `n/urls`, each under the peer's name and address, so that a disk restored in another cluster sends nobody to the old one.
With security on, such a node could not say who the visitor was, nor name the nodes that could. `GET /v1/nodes` now answers before the revocations are known, as `/v1/cluster` did, and signing in asks it first.
A node on an empty disk that has heard nobody, and has no cluster file, still knows no URLs.

Tests: "a first visit…" in `web/browser/failover.test.ts`, and "a first visitor…" in `web/browser/secure.test.ts`.
