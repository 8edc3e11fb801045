// Package drafts gives a body, a note or a header the form in which a negotiation compares it. A Draft has only what a
// reader sees, and a View is a draft with some of its tracked changes accepted.
package drafts
