// Package writing writes a sheet as a Word file, in any Edition, or as a Printout. It weaves the suggestions into the
// agreed text, and takes out what an edition may not have. Of a turn it knows only the Negotiator.
package writing
