package conns

import (
	"log"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

// ErrorLog is for an http.Server.
func ErrorLog() *log.Logger {
	return log.New(&sparingLog{rate.Sometimes{First: 10, Interval: time.Second}}, "", 0)
}

// sparingLog takes net/http's complaints, of which any stranger can cause thousands a second.
type sparingLog struct{ sometimes rate.Sometimes }

func (s *sparingLog) Write(line []byte) (int, error) {
	s.sometimes.Do(func() { slog.Warn("the client port", "says", string(line)) })
	return len(line), nil
}
