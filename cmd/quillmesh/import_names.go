package main

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// The name that a file is given must never change, or a run that is resumed would import everything again.

const (
	fileHashLength, folderHashLength = 12, 8
	// longestStart is what a name has room for before its dash and its file's hash.
	longestStart = 128 - fileHashLength - len("-")
)

// nameOfImport is the name of a file none of whose folders is marked.
func nameOfImport(prefix, path string, file []byte) string {
	return folderNames{prefix: prefix}.nameOf(path, file)
}

// nameOf is the same on a system that stores a letter and its accent apart. Each folder is one step of it,
// between dots, so that a wall or a scope can name that folder.
func (n folderNames) nameOf(file string, content []byte) string {
	file = norm.NFC.String(filepath.ToSlash(file))
	return joinName(n.startOf(path.Dir(file))+asName(withoutAccents(withoutExtension(path.Base(file)))), file, content)
}

// formerNameOfImport is the name that release 0.3 gave. It differs only for a path that is not all ASCII.
func formerNameOfImport(prefix, path string, file []byte) string {
	path = filepath.ToSlash(path)
	return joinName(prefix+"."+asName(strings.ReplaceAll(withoutExtension(path), "/", ".")), path, file)
}

var notInNames = regexp.MustCompile(`[^a-z0-9._]+`)

func asName(words string) string { return notInNames.ReplaceAllString(strings.ToLower(words), "-") }

func joinName(start, path string, file []byte) string {
	hash := hashOf(fmt.Sprintf("%x %s", sha256.Sum256(file), path))[:fileHashLength]
	return strings.TrimRight(cutTo(start, longestStart), "-") + "-" + hash
}

// nameOfFolder adds a hash if a name cannot hold the folder's letters.
// That tells Müller from Muller, and 東京 from 大阪.
func nameOfFolder(folder string) string {
	const longestWords = 24
	if isASCII(folder) {
		return asName(folder)
	}
	words := asName(strings.ReplaceAll(withoutAccents(folder), ".", " "))
	words = strings.Trim(cutTo(words, longestWords), "-_")
	return strings.TrimPrefix(words+"-"+hashOf(folder)[:folderHashLength], "-")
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
