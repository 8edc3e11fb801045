// Package stories has only tests. They tell of plain edits and operations at three sites, and look at what a client would then see.
package stories
