package client

import (
	"bufio"
	"bytes"
	"io"
)

// serverEvent is one server-sent event. A node gives each one line of data.
type serverEvent struct {
	name, id string
	data     []byte
}

// readServerEvent returns the next that has data. No stream ends by itself.
func readServerEvent(lines *bufio.Reader) (event serverEvent, err error) {
	for {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return event, io.ErrUnexpectedEOF
		} else if err != nil {
			return event, err
		}
		switch field, value, _ := bytes.Cut(bytes.TrimRight(line, "\r\n"), []byte(":")); {
		case string(field) == "event":
			event.name = string(bytes.TrimSpace(value))
		case string(field) == "id":
			event.id = string(bytes.TrimSpace(value))
		case string(field) == "data":
			event.data = value
		case line[0] != '\n' && line[0] != '\r':
		case event.data != nil:
			return event, nil
		default:
			event = serverEvent{}
		}
	}
}
