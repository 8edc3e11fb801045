package objects

import (
	"context"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// secondAfter is how long a small request waits before a copy of it goes over a new connection. After a failover the old ones are silent.
	secondAfter = 2 * time.Second
	// requestWithin ends a request that has stalled half way.
	requestWithin = 5 * time.Minute
	// rereadFor outlasts the errors that a store tells its clients to expect. A restore that gave up would have to begin again.
	rereadFor = time.Minute
)

type request[T any] func(context.Context, *minio.Client) (T, error)

type (
	timerKey       struct{}
	overwritingKey struct{}
)

// Overwriting marks a Put whose name will get other contents. It is sent only once at a time, since a spare copy could land after those.
func Overwriting(ctx context.Context) context.Context {
	return context.WithValue(ctx, overwritingKey{}, true)
}

// beganToAnswer spares a request its copy, so that a long answer is not fetched twice.
func beganToAnswer(ctx context.Context) { ctx.Value(timerKey{}).(*time.Timer).Stop() }

// race gives whichever copy of a request ends first. The first copy is not given up, so a store that is only slow loses no time.
func race[T any](ctx context.Context, b *bucket, after time.Duration, send request[T]) (T, error) {
	second := time.NewTimer(after)
	defer second.Stop()
	if ctx.Value(overwritingKey{}) != nil {
		second.Stop()
	}
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, timerKey{}, second), requestWithin)
	defer cancel()
	type outcome struct {
		value T
		err   error
	}
	ended := make(chan outcome, 2)
	sendBy := func(client *minio.Client) {
		value, err := send(ctx, client)
		ended <- outcome{value, err}
	}
	for client := b.usual; ; client = b.afresh {
		go sendBy(client)
		select {
		case first := <-ended:
			if first.err == nil {
				b.hasAnswered.Store(true)
			}
			return first.value, first.err
		case <-second.C:
			b.closeIdle()
		}
	}
}

// read repeats a request, unless the store has refused it. One that has never answered may be wrongly named, so that is told at once.
func read[T any](ctx context.Context, b *bucket, send request[T]) (T, error) {
	for began, pause := time.Now(), 100*time.Millisecond; ; pause = min(2*pause, secondAfter) {
		value, err := race(ctx, b, secondAfter, send)
		status := minio.ToErrorResponse(err).StatusCode
		isRefusal := status/100 == 4 && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout
		if err == nil || isRefusal || !b.hasAnswered.Load() || time.Since(began) > rereadFor {
			return value, err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return value, err
		}
	}
}
