package text

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
)

// LoginOf is the name under which an author holds tokens and has a budget. A person who has signed on writes as "Real Name (login)".
func LoginOf(author string) string {
	if rest, signedOn := strings.CutSuffix(author, ")"); signedOn {
		if open := strings.LastIndex(rest, " ("); open >= 0 {
			return rest[open+2:]
		}
	}
	return author
}

// authorCode is a hash of an author's login, and the flags below. Its lowest bits are zero, and left to a patch's traits.
type authorCode uint64

const (
	isSigned authorCode = (allTraits + 1) << iota // see Edit.Signed
	// mayBeSignature is for a name that has a signature's form, though nothing says that it is one. The lower half is then a hash of the whole name.
	mayBeSignature
	codeFlags = 2*mayBeSignature - 1
	lowerHalf = 1<<32 - 1
)

func codeOfAuthor(e *Edit) authorCode {
	if e.Settles != nil {
		return settlingAuthor(ConflictID(PinIDOf(e.Key, 0)))
	}
	login := LoginOf(e.Author.Name)
	switch code := hashName(login); {
	case e.Signed:
		return code | isSigned
	case login == e.Author.Name:
		return code
	default:
		return code&^lowerHalf | hashName(e.Author.Name)&lowerHalf | mayBeSignature
	}
}

// settlingAuthor stands for the author of a settlement, given its first patch's ID. It is nobody else's, since a late rival must meet it, even one by the same author.
func settlingAuthor(id ConflictID) authorCode { return authorCode(id) &^ codeFlags }

func hashName(name string) authorCode {
	sum := sha256.Sum256(readOnly(name))
	return authorCode(binary.LittleEndian.Uint64(sum[:])) &^ codeFlags
}

// isSame takes a name for a signature if the other is one, as for an edit from before an upgrade and one from after it.
func (a authorCode) isSame(b authorCode) bool {
	return (a^b)&^isSigned == 0 || (a|b)&codeFlags == isSigned|mayBeSignature && (a^b)&^lowerHalf == 0
}

// HaveOneLogin reports whether two logins or signatures, in any case, are one person's or agent's.
func HaveOneLogin(a, b string) bool { return strings.EqualFold(LoginOf(a), LoginOf(b)) }
