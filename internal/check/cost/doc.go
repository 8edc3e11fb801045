// Package cost guards the speed of a plain edit without a clock. Its tests count what each edit allocates and does,
// in the text engine, in three replicas and in a node's HTTP handlers, and compare that with the counts in testdata.
//
// After a change that is meant to move them, "make costs" records them anew. See journal/decisions/speed-guard.md.
package cost
