package vocab

import (
	"regexp"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
)

// A link whose words are its own address must not lead somewhere that they do not say. So it follows them while they are an address.

// addressOf is that of a link, or of a field that is one.
func addressOf(content sheet.Props) string {
	if code := strings.Fields(CodeOf(content)); len(code) > 1 && strings.EqualFold(code[0], "HYPERLINK") {
		return strings.Trim(code[1], `"`)
	} else if content.Get(KindKey) != Link {
		return ""
	}
	return content.Get(TargetKey)
}

// IsLink is true of a field that is one too.
func IsLink(content sheet.Props) bool { return addressOf(content) != "" }

// SpellsAddress reports whether a link's first words were its own address.
func SpellsAddress(content sheet.Props) bool {
	address := bareAddress(addressOf(content))
	return address != "" && address == bareAddress(content.Get(TextKey))
}

// bareAddress leaves out what people leave out when they write one.
func bareAddress(address string) string {
	address = strings.ToLower(strings.TrimSpace(address))
	for _, prefix := range []string{"mailto:", "tel:", "http://", "https://", "www."} {
		address = strings.TrimPrefix(address, prefix)
	}
	address, _, _ = strings.Cut(address, "?")
	return strings.TrimRight(address, "/.")
}

var (
	mailAddress = regexp.MustCompile(`^[^\s"\\@:/]+@[\pL\pN-]+(\.[\pL\pN-]+)+$`)
	webAddress  = regexp.MustCompile(`(?i)^(https?://)?([\pL\pN-]+\.)+\pL{2,}(:\d+)?([/?#][^\s"\\]*)?$`)
)

// AddressIn is where such a link leads if it has some words, or "" if they are no address.
func AddressIn(content sheet.Props, words string) string {
	words = strings.TrimSpace(words)
	switch web := webAddress.FindStringSubmatch(words); {
	case bareAddress(words) == bareAddress(addressOf(content)):
		return addressOf(content)
	case mailAddress.MatchString(words):
		return "mailto:" + words
	case web != nil && web[1] == "":
		return "https://" + words
	case web != nil:
		return words
	}
	return ""
}
