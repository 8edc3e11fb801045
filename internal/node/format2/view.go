package format2

import (
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/wire"
)

func (s *shard) convertHardState() error {
	var h view.HardState
	found, err := s.readRow(s.table(tableHardState), "hard state", func(r *wire.Reader) {
		h = view.HardState{Disk: r.Uint(), Whole: r.Bool(), DiskInstalled: readBallot(r), Promised: readBallot(r), Pledge: r.SiteSet()}
		for site := range h.Registrations {
			h.Registrations[site] = view.Registration{Incarnation: r.Uint(), Disk: r.Uint(), Since: readBallot(r)}
		}
		h.Voters = view.Voters{Sites: r.SiteSet(), Since: readBallot(r)}
	})
	if !found || err != nil {
		return err
	}
	return s.to.SetHardState(h)
}

func (s *shard) convertView() error {
	var v view.View
	found, err := s.readRow(s.table(tableView), "view", func(r *wire.Reader) {
		v = view.View{
			Ballot: readBallot(r), Number: r.Uint(), Members: r.SiteSet(), Base: readBallot(r), Start: r.Vector(),
			Secret: view.Secret{r.Fixed64(), r.Fixed64()}, Timeline: view.Timeline(readTimeline(r)),
			Disks: view.Disks{r.Fixed64(), r.Fixed64(), r.Fixed64()}, Override: readBallot(r), OverrideStart: r.Vector(),
		}
		for range r.Count() {
			v.NoOps = append(v.NoOps, shardlog.Dot{Site: r.Site(), Seq: r.Uint()})
		}
	})
	if !found || err != nil {
		return err
	}
	return s.to.SetView(v)
}

func readBallot(r *wire.Reader) view.Ballot { return view.Ballot{Round: r.Uint(), Digest: r.Uint()} }

func readTimeline(r *wire.Reader) uint32 { return uint32(r.Below(1 << 32)) }
