package collate

// slideByLooks is for the gaps that only delete blocks. Of two paragraphs with the same words, it keeps the one that looks like the one that stays.
func slideByLooks(gaps []Hunk, old, new []Block, keys []string) {
	isBetter := func(other, kept, stays int) bool {
		return keys[other] == keys[kept] && old[kept].Look != new[stays].Look && old[other].Look == new[stays].Look
	}
	for i := range gaps {
		g, room := &gaps[i], Span{To: len(old)}
		if i > 0 {
			room.From = gaps[i-1].Old.To
		}
		if i+1 < len(gaps) {
			room.To = gaps[i+1].Old.From
		}
		slide := func(by int) {
			g.Old, g.New = Span{g.Old.From + by, g.Old.To + by}, Span{g.New.From + by, g.New.To + by}
		}
		for g.New.Len() == 0 && g.Old.From > room.From && isBetter(g.Old.To-1, g.Old.From-1, g.New.From-1) {
			slide(-1)
		}
		for g.New.Len() == 0 && g.Old.To < room.To && isBetter(g.Old.From, g.Old.To, g.New.To) {
			slide(1)
		}
	}
}
