// Package conformance holds tests that speak only the contract (docs/api.md, docs/promises.md):
// plain HTTP to real processes, started with the documented command line.
// They use none of our own clients or types.
package conformance
