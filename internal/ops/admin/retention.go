package admin

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/node"
)

// FollowRetention tells the node how long the cluster keeps history, for as long as it runs. Until it has, nothing expires there.
func (o *Ops) FollowRetention() {
	pause := time.Minute
	if own := o.node.OwnHistoryFlag(); own > 0 {
		pause = min(pause, max(own, time.Second))
	}
	for ticks := time.Tick(pause); ; {
		select {
		case <-ticks:
			o.readRetention()
		case <-o.node.Life().Done():
			return
		}
	}
}

// readRetention leaves whatever fails to the next time.
func (o *Ops) readRetention() {
	ctx, cancel := context.WithTimeout(o.node.Life(), node.ReadWithin)
	defer cancel()
	asked := o.node.Now()
	read, err := o.Setting(ctx, SettingQuery{Kind: setting.Retention, Fresh: true})
	if _, isSet := read.Value.Period(); err == nil && !isSet {
		read, err = o.foundRetention(ctx, read)
	}
	if period, _ := read.Value.Period(); err == nil {
		o.node.SetRetention(period, asked)
	}
}

// foundRetention gives the setting its first value, by which no node keeps less than its own flag says.
// It names the version that it read, so it never replaces an administrator's choice.
func (o *Ops) foundRetention(ctx context.Context, unset Setting) (Setting, error) {
	longest, known := o.node.LongestHistoryFlag()
	if !known || !o.node.Hosted().Has(service.ClusterShard) { // One node of each site is enough.
		return unset, nil
	}
	return o.ChangeSetting(ctx, SettingChange{Kind: setting.Retention, Value: setting.Lasting(longest), Fence: Fence{IfMatch: []string{unset.ETag}}})
}
