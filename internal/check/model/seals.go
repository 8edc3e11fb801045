package model

// A seal is what a process leaves in its machine's memory: its incarnation, the last view that it installed, and the state of its disk.
// A process that finds its predecessor's seal, beside that very disk, is the same incarnation. It does no work until its next view change.
// A start that refuses a seal, or follows a reboot, is a plain restart.

// sealUse is the seal on which a restart resumes an incarnation.
type sealUse uint8

const (
	noSeal sealUse = iota
	ownSeal
	// leftSeal lies, with its disk, on a machine that the site has since left. It is genuine, so it wakes an incarnation that was replaced.
	leftSeal
	sealBesideOldDisk
	sealOfLivingProcess
	copiedSeal   // it was saved with a backup, and is put back with it
	snapshotSeal // the whole machine goes back to the time of a backup, memory and all
)

var sealUseNames = [...]string{
	ownSeal:             "on its seal",
	leftSeal:            "on the machine that it had left",
	sealBesideOldDisk:   "on its last backup, with its newest seal",
	sealOfLivingProcess: "on a copy of its disk, and lives on",
	copiedSeal:          "on its last backup, with a copy of that day's seal",
	snapshotSeal:        "on a snapshot of its machine",
}

// seals is those that are not a running process's own.
type seals struct {
	left  [numSites]incarnation
	saved [numSites]incarnation // as at the last backup
}

// keptRunning reports whether the process that installed the incarnation's last view still runs.
func (p *incarnation) keptRunning() bool { return p.installed != 0 && p.resumedAt == 0 }

func (m *Model) resumptions(s *state, site uint8, out []action) []action {
	if s.used.Resumptions >= m.Resumptions {
		return out
	}
	p, hasBackup := &s.slots[site], s.seals.saved[site].installed != 0
	for use, possible := range [...]bool{
		ownSeal:             p.installed != 0,
		leftSeal:            s.seals.left[site].installed != 0,
		sealBesideOldDisk:   m.Weakened == SealFitsAnyDisk && hasBackup && p.installed != 0,
		sealOfLivingProcess: m.Weakened == SealWithoutLock && p.installed != 0 && s.used.Zombies < m.Zombies,
		copiedSeal:          m.Weakened == TrustCopiedSeal && hasBackup,
		snapshotSeal:        m.Weakened == UnnoticedSnapshot && hasBackup,
	} {
		if possible && (sealUse(use) == ownSeal || s.mayLoseDisk(site) || m.Weakened == TwoLeftSeals) {
			out = append(out, action{kind: restart, slot: site, seal: sealUse(use)})
		}
	}
	return out
}

func (m *Model) resume(s *state, p *incarnation, use sealUse) {
	site := p.site
	switch use {
	case leftSeal:
		*p, s.seals.left[site] = s.seals.left[site], *p
	case sealBesideOldDisk:
		p.hardState = s.seals.saved[site].hardState
	case sealOfLivingProcess:
		m.leaveZombie(s, p)
	case copiedSeal, snapshotSeal:
		*p = s.seals.saved[site]
	}
	if use != ownSeal {
		s.badDisks |= only(site) // It is an old one, or has a twin.
		s.mayBeStuck = true      // It may be fenced, and must then start again.
	}
	p.resumedAt, p.leaps = p.promised, leaps{}
	s.askedStale &^= only(site)
	s.used.Resumptions++
}

// leaveSeal is called as a site gets another disk, which may be in another machine.
func (m *Model) leaveSeal(s *state, p *incarnation) {
	if s.used.Resumptions < m.Resumptions && p.installed != 0 {
		s.seals.left[p.site] = *p
	}
}

// saveSeal is called as a disk is backed up. Only a weakened rule has any use for that.
func (m *Model) saveSeal(s *state, p *incarnation) {
	if s.used.Resumptions < m.Resumptions && m.Weakened != "" {
		s.seals.saved[p.site] = *p
	}
}
