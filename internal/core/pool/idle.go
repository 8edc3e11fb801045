package pool

// Idle reports whether Steer can wait for a second or so: nothing is spent, held, owed or asked for,
// and since it last ran no day has begun and no tokens have come.
func (a *Account) Idle(board *Board, today Day) bool {
	inbox := inboxState{board.arrivals[a.self.Shard].Load(), max(today, board.Day(), a.steeredOn)}
	noNews := inbox == a.inbox && a.takesChecked && a.lossesSeen == board.losses.Load() && board.doubted.Load() == 0
	nothingHeld := a.ahead.holds.open.Len()+a.ahead.lapsed.tree.Len()+a.ahead.debts.byID.Len() == 0
	return noNews && !a.Busy() && !a.notice.given && nothingHeld
}
