# clients-1: behind one address for all sites, clients missed their own edits

Status: fixed. Found by an independent check.

**How it showed.** Up to a third of watches and MCP reads lacked the edit that had just been acknowledged.

**Cause.** The clients took a URL for one node, whose text never goes backwards. `/mcp` has no sessions, so it remembered no write.

**Fix.** Each request carries its whole condition: `after` if one version is known to include all the client's writes, and otherwise `fresh`. A watch takes `after`. The tools at `/mcp` read fresh, unless the site is stale, which their answers then say.

**Test.** `TestAClientReadsItsOwnEditsBehindOneAddressForAllSites`.

**Cost.** A round trip to the nearest site for each read at `/mcp`, and for a client's first read after writes that do not build on each other.
