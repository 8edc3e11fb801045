// Package sending writes the file of a turn, with all that differs from the other side's wording tracked as ours. It
// also reads a finished file again, to check that it says what it should.
package sending
