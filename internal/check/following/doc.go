// Package following holds tests of events on real processes. They speak plain HTTP, record what was acknowledged and
// what each follower was told, and hold the one against the other.
package following
