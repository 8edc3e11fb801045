package markup

import "strings"

func OneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

func SetOf(names string) map[string]bool {
	set := map[string]bool{}
	for name := range strings.FieldsSeq(names) {
		set[name] = true
	}
	return set
}
