package main

import (
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// A wall on the prefix of Acme would also cover ACME and Acme.Ltd beside it. Such a folder is marked: a hash follows
// its step. The mark comes after the dot, so a wall that was raised on the usual prefix still covers the folder.
// A folder that has documents keeps its prefix, marked or not, whatever has come or gone beside it.

// folderNames gives the prefixes of one import. A folder is a path in NFC with slashes, and the top one is ".".
type folderNames struct {
	prefix string
	marked map[string]bool
}

// roomForMark is the longest start that a mark can follow.
const roomForMark = longestStart - folderHashLength - len(".")

// startOf gives how the names of a folder's files begin, before they are cut to length.
func (n folderNames) startOf(folder string) string {
	switch {
	case folder == ".":
		return n.prefix + "."
	case n.marked[folder]:
		return n.markedStart(folder)
	}
	return n.usualStart(folder)
}

func (n folderNames) usualStart(folder string) string {
	return n.startOf(path.Dir(folder)) + nameOfFolder(path.Base(folder)) + "."
}

func (n folderNames) markedStart(folder string) string {
	return cutTo(n.usualStart(folder), roomForMark) + hashOf(path.Base(folder))[:folderHashLength] + "."
}

type fileReader func(path string) ([]byte, error)

// A folderNaming decides which folders to mark.
type folderNaming struct {
	folderNames
	documents []string        // sorted
	hashes    map[string]bool // with which those end
	read      fileReader
	notices   []string
}

// nameFolders is given the paths of a run, and the sorted names of the documents that have its prefix already.
func nameFolders(prefix string, paths, documents []string, read fileReader) (folderNames, []string) {
	n := folderNaming{folderNames: folderNames{prefix, map[string]bool{}}, documents: documents, read: read}
	n.hashes = map[string]bool{}
	for _, name := range documents {
		n.hashes[hashAtEnd(name)] = true
	}
	n.markWithin(".", 0, slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !isWordFile(path) }))
	return n.folderNames, n.notices
}

func hashAtEnd(name string) string { return name[strings.LastIndex(name, "-")+1:] }

// markWithin is given the files below a parent, whose own path has depth steps.
func (n *folderNaming) markWithin(parent string, depth int, files []string) {
	filesOf := map[string][]string{}
	for _, file := range files {
		if steps := strings.Split(norm.NFC.String(filepath.ToSlash(file)), "/"); depth < len(steps)-1 {
			folder := path.Join(parent, steps[depth])
			filesOf[folder] = append(filesOf[folder], file)
		}
	}
	folders := slices.Sorted(maps.Keys(filesOf))
	covering := n.covering(folders)
	hasRoom := len(n.startOf(parent)) <= roomForMark // A mark must not take a folder out of its parent's prefix.
	for _, folder := range folders {
		n.marked[folder] = hasRoom && (n.anyBegins(n.markedStart(folder)) ||
			covering[folder] && !slices.ContainsFunc(filesOf[folder], n.isImported))
		switch start := cutTo(n.startOf(folder), longestStart); {
		case n.marked[folder]:
			n.notices = append(n.notices, fmt.Sprintf("%q has the prefix %s*", folder, start))
		case covering[folder]:
			n.notices = append(n.notices, fmt.Sprintf("%q has the prefix %s*, which covers another folder too. "+
				"To part them, import each by itself under another name.", folder, start))
		}
		n.markWithin(folder, depth+1, filesOf[folder])
	}
}

// covering finds the folders whose usual prefix begins that of another.
func (n *folderNaming) covering(folders []string) map[string]bool {
	byStart := map[string][]string{}
	for _, folder := range folders {
		start := cutTo(n.usualStart(folder), longestStart)
		byStart[start] = append(byStart[start], folder)
	}
	found, starts := map[string]bool{}, slices.Sorted(maps.Keys(byStart))
	for i, start := range starts {
		for _, folder := range byStart[start] {
			found[folder] = len(byStart[start]) > 1 || i+1 < len(starts) && strings.HasPrefix(starts[i+1], start)
		}
	}
	return found
}

func (n *folderNaming) anyBegins(start string) bool {
	i, _ := slices.BinarySearch(n.documents, start)
	return i < len(n.documents) && strings.HasPrefix(n.documents[i], start)
}

// isImported is false of a file that cannot be read, which is refused in its turn.
func (n *folderNaming) isImported(path string) bool {
	if len(n.documents) == 0 {
		return false
	}
	file, err := n.read(path)
	return err == nil && (n.hashes[hashAtEnd(nameOfImport(n.prefix, path, file))] ||
		n.hashes[hashAtEnd(formerNameOfImport(n.prefix, path, file))])
}
