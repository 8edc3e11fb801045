// Package cost guards the speed of an edit without a clock. Its tests count what each edit allocates and does,
// in the text engine, in three replicas and in a node's HTTP handlers, and compare that with the counts in testdata.
// For the real contract they count each kind of edit in Peak's mix, and the reads of its structure.
//
// After a change that is meant to move them, "make costs" records them anew. See journal/decisions/speed-guard.md.
package cost
