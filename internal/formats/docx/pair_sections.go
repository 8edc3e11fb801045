package docx

import (
	"iter"
	"slices"
	"strings"
)

// pairHeaders gives those of each pair of sections.
func pairHeaders(ours, theirs []shownHeader) iter.Seq2[shownHeader, shownHeader] {
	pairs, isShown := pairSections(ours, theirs), map[string]bool{"": true}
	for _, h := range theirs {
		if !h.isSpare {
			isShown[h.wordsWith("")] = true
		}
	}
	return func(yield func(ours, theirs shownHeader) bool) {
		for _, pair := range pairs {
			for i := range perSection {
				our, their := ours[pair[0]*perSection+i], theirs[pair[1]*perSection+i]
				// LibreOffice keeps none that no page shows. It writes none there, or else one that is shown.
				isDropped := our.isSpare && (our.target == "" || len(their.changes) == 0 && isShown[their.wordsWith("")])
				if !isDropped && !yield(our, their) {
					return
				}
			}
		}
	}
}

// pairSections takes each of ours for the one of theirs that has most of the words which only it had. One that has none left is taken for
// the next of theirs, if that is free, and has otherwise gone. Their new sections come last, each with the one of ours that its words would lie in.
func pairSections(ours, theirs []shownHeader) (pairs [][2]int) {
	votes, partners := sharedWords(ours, theirs), slices.Repeat([]int{-1}, len(ours)/perSection)
	for pair, count := range votes {
		if most := votes[[2]int{pair[0], partners[pair[0]]}]; count > most || count == most && pair[1] < partners[pair[0]] {
			partners[pair[0]] = pair[1]
		}
	}
	if !slices.IsSorted(slices.DeleteFunc(slices.Clone(partners), func(partner int) bool { return partner < 0 })) {
		partners = slices.Repeat([]int{-1}, len(partners)) // Their words can change places here, but the breaks cannot.
	}
	owners, next := map[int]int{}, 0
	for i, partner := range partners {
		owners[partner] = i
	}
	for i, partner := range partners {
		if _, isTaken := owners[next]; partner < 0 && !isTaken && next < len(theirs)/perSection {
			partner, owners[next] = next, i
		} else if partner < 0 && next == len(theirs)/perSection { // Our last section never goes, and their last words may come to lie in it.
			partner = next - 1
		}
		if partner >= 0 {
			pairs, next = append(pairs, [2]int{i, partner}), partner+1
		}
	}
	for j, following := len(theirs)/perSection-1, len(partners)-1; j >= 0; j-- {
		if owner, isTaken := owners[j]; isTaken {
			following = owner
		} else {
			pairs = append(pairs, [2]int{following, j})
		}
	}
	return pairs
}

// sharedWords counts those that lie in only one section of each file, by those two. A pair that also has the same headers beats all others.
// If the files have as many sections, no other pair counts, since words may simply have moved.
func sharedWords(ours, theirs []shownHeader) map[[2]int]int {
	readAlike := func(a, b shownHeader) bool { return a.isSpare || a.wordsWith("") == b.wordsWith("") }
	if max(len(ours), len(theirs)) == perSection || slices.EqualFunc(ours, theirs, readAlike) {
		return nil
	}
	votes, inTheirs := map[[2]int]int{}, sectionsOfWords(theirs)
	for word, i := range sectionsOfWords(ours) {
		if j, found := inTheirs[word]; found && min(i, j) >= 0 {
			votes[[2]int{i, j}]++
		}
	}
	for pair := range votes {
		if slices.EqualFunc(ours[pair[0]*perSection:][:perSection], theirs[pair[1]*perSection:][:perSection], readAlike) {
			votes[pair] += len(inTheirs)
		} else if len(ours) == len(theirs) {
			delete(votes, pair)
		}
	}
	return votes
}

// sectionsOfWords has -1 for a word that lies in several.
func sectionsOfWords(headers []shownHeader) map[string]int {
	sections := map[string]int{}
	for i := range len(headers) / perSection {
		for _, l := range headers[i*perSection].lines {
			for _, p := range l.pieces {
				for word := range strings.FieldsSeq(p.text) {
					if other, found := sections[word]; !found {
						sections[word] = i
					} else if other != i {
						sections[word] = -1
					}
				}
			}
		}
	}
	return sections
}
