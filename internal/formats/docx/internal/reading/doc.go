// Package reading reads a Word file: into the edit that imports it, or into a Reading that a negotiation can compare.
// It counts the memory that it takes, and knows nothing of how a file is written.
package reading
