// Package receiving compares a reply with the file that was sent, and makes a suggestion or a comment of each
// difference. It lists every difference that it cannot take over.
package receiving
