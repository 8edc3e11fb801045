package wordfile

import (
	"iter"
	"slices"
	"strings"
)

// PairHeaders gives those of each pair of sections.
func PairHeaders(ours, theirs []ShownHeader) iter.Seq2[ShownHeader, ShownHeader] {
	pairs, isShown := PairSections(ours, theirs), map[string]bool{"": true}
	for _, h := range theirs {
		if !h.IsSpare {
			isShown[h.WordsWith("")] = true
		}
	}
	return func(yield func(ours, theirs ShownHeader) bool) {
		for _, pair := range pairs {
			for i := range PerSection {
				our, their := ours[pair[0]*PerSection+i], theirs[pair[1]*PerSection+i]
				// LibreOffice keeps none that no page shows. It writes none there, or else one that is shown.
				isDropped := our.IsSpare && (our.Target == "" || len(their.Changes) == 0 && isShown[their.WordsWith("")])
				if !isDropped && !yield(our, their) {
					return
				}
			}
		}
	}
}

// PairSections takes each of ours for the one of theirs that has most of the words which only it had. One that has none left is taken for
// the next of theirs, if that is free, and has otherwise gone. Their new sections come last, each with the one of ours that its words would lie in.
func PairSections(ours, theirs []ShownHeader) (pairs [][2]int) {
	votes, partners := sharedWords(ours, theirs), slices.Repeat([]int{-1}, len(ours)/PerSection)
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
		if _, isTaken := owners[next]; partner < 0 && !isTaken && next < len(theirs)/PerSection {
			partner, owners[next] = next, i
		} else if partner < 0 && next == len(theirs)/PerSection { // Our last section never goes, and their last words may come to lie in it.
			partner = next - 1
		}
		if partner >= 0 {
			pairs, next = append(pairs, [2]int{i, partner}), partner+1
		}
	}
	for j, following := len(theirs)/PerSection-1, len(partners)-1; j >= 0; j-- {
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
func sharedWords(ours, theirs []ShownHeader) map[[2]int]int {
	readAlike := func(a, b ShownHeader) bool { return a.IsSpare || a.WordsWith("") == b.WordsWith("") }
	if max(len(ours), len(theirs)) == PerSection || slices.EqualFunc(ours, theirs, readAlike) {
		return nil
	}
	votes, inTheirs := map[[2]int]int{}, sectionsOfWords(theirs)
	for word, i := range sectionsOfWords(ours) {
		if j, found := inTheirs[word]; found && min(i, j) >= 0 {
			votes[[2]int{i, j}]++
		}
	}
	for pair := range votes {
		if slices.EqualFunc(ours[pair[0]*PerSection:][:PerSection], theirs[pair[1]*PerSection:][:PerSection], readAlike) {
			votes[pair] += len(inTheirs)
		} else if len(ours) == len(theirs) {
			delete(votes, pair)
		}
	}
	return votes
}

// sectionsOfWords has -1 for a word that lies in several.
func sectionsOfWords(headers []ShownHeader) map[string]int {
	sections := map[string]int{}
	for i := range len(headers) / PerSection {
		for _, l := range headers[i*PerSection].Lines {
			for _, p := range l.Pieces {
				for word := range strings.FieldsSeq(p.Text) {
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
