// Package translating turns the other side's words, looks, lists, tables and notes into a sheet's own. Sending needs
// that for what we have deleted of theirs, and receiving for what they have inserted.
package translating
