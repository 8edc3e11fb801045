package client

import (
	"context"
	"math"
	"net/http"
	"time"
)

const retentionPath = "/v1/admin/retention"

// Retention is how long the cluster keeps history.
type Retention struct {
	Period time.Duration // Zero is for ever.
	IsSet  bool          // It is not, in a new or upgraded cluster, until every node has been heard. Nothing expires till then.
	ETag   ETag
}

// Retention needs an administrator.
func (c *Client) Retention(ctx context.Context) (r Retention, err error) {
	var answer struct {
		Seconds *int64 `json:"seconds"`
	}
	r.ETag, err = c.get(ctx, retentionPath, fresh(), &answer)
	if answer.Seconds != nil {
		r.Period, r.IsSet = time.Duration(*answer.Seconds)*time.Second, true
	}
	return r, err
}

// SetRetention has every node delete the history that is older than the period, or none if that is zero.
func (c *Client) SetRetention(ctx context.Context, period time.Duration) error {
	return c.IfMatch("").SetRetention(ctx, period)
}

// SetRetention is the Client's, for one version.
func (v Conditional) SetRetention(ctx context.Context, period time.Duration) error {
	return v.changeSetting(ctx, request{method: http.MethodPut, path: retentionPath, body: map[string]int64{"seconds": int64(math.Ceil(period.Seconds()))}})
}
