package review

// MarkWithdrawn is for the comments of an earlier version. It makes a remark internal if its author has, by this version,
// deleted it, reworded it or made it internal. So no choice of version sends words that have been taken back.
func (t Text) MarkWithdrawn(earlier []*Comment) {
	amended := t.amendments()
	mark := func(comment string, m *Remark) {
		own := amended[remarkID{comment, m.ID}]
		now := own.applyTo(*m)
		m.External = m.External && now.External && now.Text == m.Text && !own.isDeleted()
	}
	for _, c := range earlier {
		mark(c.ID, &c.Remark)
		for i := range c.Replies {
			mark(c.ID, &c.Replies[i])
		}
	}
}
