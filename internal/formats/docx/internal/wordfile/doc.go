// Package wordfile has the plain records that reading, writing, sending and receiving share: an open File with its
// styles, headers and marks, the Origin that an import keeps, and a body as Lines of Pieces with their Revisions.
package wordfile
