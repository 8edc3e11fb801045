package sim

import (
	"cmp"
	"io"
	"testing"
	"time"
)

func sealed[Counts any](run func(uint64, io.Writer) (Counts, error)) func(uint64, io.Writer) error {
	return func(n uint64, trace io.Writer) error {
		_, err := run(sealSeeds+n%sealSeeds, trace)
		return err
	}
}

func TestSealsUnderFaults(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/4, sealed(Run))
}

func TestSealsAndDecisions(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds/40, sealed(RunWithReviews))
}

func TestSealsInGroups(t *testing.T) {
	t.Parallel()
	eachSeed(t, *groupSeeds/4, sealed(RunGroups))
}

// snapshot is a machine's disk, memory and clock.
type snapshot struct {
	disk *disk
	seal seal
	at   time.Duration
}

func (s *scenario) takeSnapshot(name string) {
	disk := s.site(name).disk
	s.snapshot = snapshot{disk.Clone(), *s.seals[disk], s.now}
}

func (s *scenario) revertToSnapshot(name string) {
	site := s.site(name)
	site.disk, s.seals[s.snapshot.disk] = s.snapshot.disk, &s.snapshot.seal
	s.setClock(site, s.snapshot.at-s.now)
}

// startOnEarlierMachine takes the site's first machine, unless another is named.
// It leaves the site's process, if it has one, as a zombie.
func (s *scenario) startOnEarlierMachine(c command) {
	site := s.site(c.words[0])
	if site.process != nil {
		site.process.linger()
	}
	site.disk = cmp.Or(s.disks[c.options["to"]], s.processes[site.id].disk)
	s.start(site.id)
}
