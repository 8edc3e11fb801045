package api

import (
	"math"
	"time"

	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/problem"
)

type retentionRequest struct {
	Seconds *int64 `json:"seconds" jsonschema:"for which history is kept; 0 keeps it for ever"`
}

type retentionAnswer struct {
	Seconds *int64 `json:"seconds,omitzero" jsonschema:"for which history is kept; 0 keeps it for ever. Absent until the cluster has set it, and nothing expires till then"`
	Stale   bool   `json:"stale"`
}

func (s *server) retention(c *call) error {
	read, err := c.readSetting(setting.Retention, false)
	if err != nil {
		return err
	}
	answer := retentionAnswer{Stale: c.stale()}
	if period, isSet := read.Value.Period(); isSet {
		answer.Seconds = new(int64(math.Ceil(period.Seconds())))
	}
	return c.reply(answer)
}

const longestRetentionSeconds = math.MaxInt64 / int64(time.Second)

func (s *server) setRetention(c *call) error {
	var request retentionRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if request.Seconds == nil || *request.Seconds < 0 || *request.Seconds > longestRetentionSeconds {
		return problem.New(problem.BadRequest, "seconds must be from 1 to %d, or 0 to keep history for ever", longestRetentionSeconds)
	}
	period := time.Duration(*request.Seconds) * time.Second
	c.detail = period.String()
	if _, err := c.changeSetting(admin.SettingChange{Kind: setting.Retention, Value: setting.Lasting(period)}); err != nil {
		return err
	}
	return c.reply(request)
}
