package docs

import (
	"context"
	"testing"
	"time"
)

func TestAnEditOutlastsItsClientButNotItsDeadline(t *testing.T) {
	due := time.Now().Add(time.Hour)
	request, hangUp := context.WithDeadline(t.Context(), due)
	ctx, cancel := onlyDeadline(request)
	defer cancel()
	hangUp()
	if got, _ := ctx.Deadline(); !got.Equal(due) || ctx.Err() != nil {
		t.Errorf("the deadline is %v, want %v; the error is %v", got, due, ctx.Err())
	}
}
