package rewrite

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
)

var wordOrSign = regexp.MustCompile(`(?s)[\pL\pN\pM]+|.`)

// Differences gives the patches, of whole words and signs, that turn one short text into another. None touches the next.
func Differences(old, now string) (patches []text.Patch) {
	symbols := map[string]int{}
	split := func(s string) (words []string, numbers []int) {
		words = wordOrSign.FindAllString(s, -1)
		for _, word := range words {
			if symbols[word] == 0 {
				symbols[word] = len(symbols) + 1
			}
			numbers = append(numbers, symbols[word])
		}
		return words, numbers
	}
	olds, a := split(old)
	news, b := split(now)
	equals := []pair{{len(a), len(b)}}
	align(a, b, func(i, j int) { equals = append(equals, pair{i, j}) })
	slices.SortFunc(equals, func(x, y pair) int { return x.i - y.i })
	at, next := 0, pair{}
	for _, e := range equals {
		patch := text.Patch{At: at, Delete: utf8.RuneCountInString(strings.Join(olds[next.i:e.i], "")), Insert: strings.Join(news[next.j:e.j], "")}
		if e != next {
			patches = append(patches, patch)
		}
		if e.i < len(olds) {
			at, next = at+patch.Delete+utf8.RuneCountInString(olds[e.i]), pair{e.i + 1, e.j + 1}
		}
	}
	return patches
}
