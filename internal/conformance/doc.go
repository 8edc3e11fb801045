// Package conformance holds tests that speak only the contract: plain HTTP to real processes,
// started with the contract's command line. They use none of our own clients or types.
package conformance
