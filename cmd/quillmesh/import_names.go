package main

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// The name that a file is given must never change, or a run that is resumed would import everything again.

// nameOfImport is the same on a system that stores a letter and its accent apart. Each folder is one step of it,
// between dots, so that a wall or a scope can name that folder.
func nameOfImport(prefix, path string, file []byte) string {
	path = norm.NFC.String(filepath.ToSlash(path))
	steps := strings.Split(withoutExtension(path), "/")
	for i, step := range steps {
		if isFolder := i < len(steps)-1; isFolder && !isASCII(step) {
			steps[i] = nameOfFolder(step)
		} else {
			steps[i] = withoutAccents(step)
		}
	}
	return joinName(prefix, strings.Join(steps, "."), path, file)
}

// formerNameOfImport is the name that release 0.3 gave. It differs only for a path that is not all ASCII.
func formerNameOfImport(prefix, path string, file []byte) string {
	path = filepath.ToSlash(path)
	return joinName(prefix, strings.ReplaceAll(withoutExtension(path), "/", "."), path, file)
}

var notInNames = regexp.MustCompile(`[^a-z0-9._]+`)

func asName(words string) string { return notInNames.ReplaceAllString(strings.ToLower(words), "-") }

func joinName(prefix, words, path string, file []byte) string {
	const longestName, hashLength = 128, 12
	name := strings.TrimRight(cutTo(prefix+"."+asName(words), longestName-hashLength-1), "-")
	return name + "-" + hashOf(fmt.Sprintf("%x %s", sha256.Sum256(file), path))[:hashLength]
}

// nameOfFolder is for one whose letters a name cannot hold. Its hash tells Müller from Muller, and 東京 from 大阪.
func nameOfFolder(folder string) string {
	const longestWords, hashLength = 24, 8
	words := asName(strings.ReplaceAll(withoutAccents(folder), ".", " "))
	words = strings.Trim(cutTo(words, longestWords), "-_")
	return strings.TrimPrefix(words+"-"+hashOf(folder)[:hashLength], "-")
}

func hashOf(text string) string {
	sum := sha256.Sum256([]byte(text))
	return strings.ToLower(base32.StdEncoding.EncodeToString(sum[:]))
}

var accents = regexp.MustCompile(`[\x{300}-\x{36f}]`)

func withoutAccents(words string) string { return accents.ReplaceAllString(norm.NFD.String(words), "") }

func withoutExtension(path string) string { return strings.TrimSuffix(path, filepath.Ext(path)) }

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII })
}

// cutTo leaves no part of a character.
func cutTo(text string, bytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), bytes)], "")
}

// titleOfImport is the file's name, and then the folders that the document's name cannot spell, so that a search finds
// them.
func titleOfImport(path string) string {
	const longestTitle, longestFolders = 240, 160
	path = strings.Join(strings.FieldsFunc(norm.NFC.String(filepath.ToSlash(path)), unicode.IsControl), " ")
	steps := strings.Split(withoutExtension(path), "/")
	var folders []string
	for _, folder := range steps[:len(steps)-1] {
		if !isASCII(folder) {
			folders = append(folders, folder)
		}
	}
	where := ""
	if len(folders) > 0 {
		where = " (" + cutTo(strings.Join(folders, ", "), longestFolders) + ")"
	}
	return cutTo(steps[len(steps)-1], longestTitle-len(where)) + where
}
