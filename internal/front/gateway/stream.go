package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"net/http"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/problem"
)

// A read and a write for every token would cost a crowded node several cores. So once a stream's first tokens have gone out,
// it pauses between reads, and passes on together the events that came meanwhile. The pause grows with the number of open calls.
const (
	promptEvents  = 12 // In every dialect, the first token comes within this many.
	pausePerCall  = 100 * time.Microsecond
	shortestPause = 10 * time.Millisecond
	longestPause  = 250 * time.Millisecond
)

// lastWords is how long a provider may be silent once it has ended an answer, or refused one.
const lastWords = time.Second

// stream reads a provider's events. Before it waits for more, it sends the agent those that have been queued.
type stream struct {
	*call
	agent   *agent
	body    io.Reader
	silence *time.Timer

	turnedAway bool // The last event was a refusal.
	queued     []byte
	events     int
	caughtUp   bool // The last read found little.
}

func (s *stream) Read(p []byte) (int, error) {
	s.flush()
	pause := min(time.Duration(s.open.Load())*pausePerCall, longestPause)
	if s.caughtUp && s.events >= promptEvents && pause >= shortestPause {
		time.Sleep(pause)
	}
	if s.turnedAway {
		s.silence.Reset(lastWords)
	} else {
		s.silence.Reset(longestCall)
	}
	n, err := s.body.Read(p)
	s.caughtUp = n < len(p)/2
	return n, err
}

func (s *stream) flush() {
	if len(s.queued) > 0 {
		s.agent.send(s.queued)
		s.queued = s.queued[:0]
	}
}

// relayStream reads to the stream's end even if the agent has left, since only the end says what the call cost.
func (c *call) relayStream(a *agent, response *http.Response, giveUp func()) error {
	a.w.Header().Set("X-Accel-Buffering", "no") // or nginx would hold the words back until it had some kilobytes
	c.begin(a, response)
	a.send(nil)
	s := &stream{call: c, agent: a, body: response.Body, silence: time.AfterFunc(longestCall, giveUp)}
	defer s.silence.Stop()
	m, events := c.Dialect.newMeter(c.bounded), bufio.NewScanner(s)
	events.Buffer(make([]byte, 4096), maxAnswer)
	events.Split(c.scanIfRoom)
	stopKeepAlive := sync.OnceFunc(a.keepAlive())
	defer stopKeepAlive() // Even after a panic, nothing may write once the handler has returned.
	var lastEvent []byte
	var failed *failure // the first that was no refusal, or else the last
	for lastEvent == nil && events.Scan() {
		s.events++
		data := dataOf(events.Bytes())
		f := failureIn(data)
		s.turnedAway = c.Dialect.turnsAway(f)
		if f != nil && (failed == nil || c.Dialect.turnsAway(failed)) {
			failed = f
		}
		switch m.event(data) {
		case pass:
			s.queued = append(s.queued, c.inAnswer(events.Bytes(), data)...)
		case last:
			lastEvent = events.Bytes()
		}
	}
	stopKeepAlive()
	read := m.reading()
	read.turnedAway = c.Dialect.turnsAway(failed)
	c.thoughts.remember(c.model, read)
	s.flush()
	switch {
	case lastEvent == nil && read.price(c.tokens()).name == unknown:
		lastEvent = c.errorEvent(errChargedInFull(failed))
	case c.boughtNothing(read):
		lastEvent = c.errorEvent(c.errOnlyReasoning())
	}
	c.end(read)
	a.send(c.inAnswer(lastEvent, dataOf(lastEvent)))
	s.silence.Reset(lastWords)
	_, _ = io.CopyN(io.Discard, response.Body, maxErrorBody) // So that the connection can be used again.
	return a.finish()
}

// errChargedInFull ends a stream that gave no usage. An SDK shows only this error, so it repeats the provider's, if
// there was one.
func errChargedInFull(failed *failure) *problem.Error {
	if failed == nil {
		return errBrokeOff
	}
	return problem.New(problem.ProviderFailed,
		"the provider failed, and its model may have worked, so the call is charged in full: %s",
		cmp.Or(failed.Message, failed.Type))
}

func (c *call) errorEvent(p *problem.Error) []byte {
	return []byte("event: error\ndata: " + string(c.Dialect.ErrorBody(http.StatusBadGateway, *p)) + "\n\n")
}

const (
	// shortEvent fits in callBytes.
	shortEvent = 8 << 10
	// eventCopies are the scanner's buffer, which doubles, the event's data, and the queue.
	eventCopies = 4
)

// scanIfRoom is scanEvent, but ends the stream at an event for which there is no memory.
func (c *call) scanIfRoom(data []byte, atEOF bool) (advance int, event []byte, err error) {
	advance, event, err = scanEvent(data, atEOF)
	length := cmp.Or(advance, len(data))
	if length > shortEvent && !c.countAtLeast(c.memoryBytes()+eventCopies*length) {
		return 0, nil, errAnswerTooLong
	}
	return advance, event, err
}

// scanEvent splits a stream after each empty line. What follows the last is an event that was cut short, and is dropped.
func scanEvent(data []byte, _ bool) (advance int, event []byte, err error) {
	end := 0
	for line := range bytes.Lines(data) {
		end += len(line)
		if string(line) == "\n" || string(line) == "\r\n" {
			return end, data[:end], nil
		}
	}
	return 0, nil, nil
}

// dataOf joins an event's lines of data.
func dataOf(event []byte) (data []byte) {
	for line := range bytes.Lines(event) {
		part, isData := bytes.CutPrefix(line, []byte("data:"))
		if isData && data == nil {
			data = part[:len(part):len(part)]
		} else if isData {
			data = append(data, part...)
		}
	}
	return bytes.TrimSpace(data)
}
