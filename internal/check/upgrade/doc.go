// Package upgrade has only tests. They take a cluster of the last release to this source, one node at a time, with node
// groups and security on, and check every answer that its clients get meanwhile. Run them with "make test-long".
package upgrade
