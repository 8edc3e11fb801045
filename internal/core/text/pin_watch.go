package text

// Watchful is the kind of pin that remembers whether it is alone: whether no patch that its edit's base lacks has its side of its character
// at one end. The text itself forgets that, once what was typed there has been deleted and purged.
const Watchful PinKind = 15

// joined is the pin once it is no longer alone.
func (p storedPin) joined() storedPin {
	v := *p.pinValue
	v.isAlone, v.share = false, v.share+bytesPerPinValue
	return storedPin{p.slot, p.tag, &v}
}

// join is for a patch that has an end at a slot.
func (l *pinList) join(at slot) {
	for i := l.from(at); i < len(l.pins) && l.pins[i].slot == at; i++ {
		if p := l.pins[i]; p.tag.kind() == Watchful && p.isAlone {
			l.pins[i], l.shares = p.joined(), l.shares+bytesPerPinValue
		}
	}
}

// hasUnseenEndAt is for a pin that comes after such a patch.
func (m *merge) hasUnseenEndAt(a address, at slot) bool {
	endsThere := func(x mark) bool { return x.opens() && x.from == at || x.closes() && x.to == at }
	for x := range m.leafAt(a).marks.of(m.patches.firstOutside(m.base.vector), m.patches.end(), endsThere) {
		if !m.base.hasAny(m.patches.copiesOf(x.patch())) {
			return true
		}
	}
	return false
}
