package conns

import (
	"net"
	"net/http"
)

// Unfinished is an answer that only the end of its connection delimits. The zero value stands for any other answer.
type Unfinished struct{ socket *net.TCPConn }

// ResetUnlessFinished makes the connection of a request in HTTP/1.0 end with a reset, which its client cannot take for
// the end of the answer. The system sends that even if the process is killed. Later versions of HTTP mark an answer's
// end themselves.
func ResetUnlessFinished(r *http.Request) *Unfinished {
	u := &Unfinished{}
	if c, _ := r.Context().Value(connKey{}).(*trackedConn); c != nil && !r.ProtoAtLeast(1, 1) {
		u.socket, _ = c.Conn.(*net.TCPConn)
	}
	if u.socket != nil {
		_ = u.socket.SetLinger(0) // It fails only if the connection has ended.
	}
	return u
}

// Finish lets the connection end in the usual way. All of the answer must have been flushed.
func (u *Unfinished) Finish() {
	if u.socket != nil {
		_ = u.socket.SetLinger(-1)
		u.socket = nil
	}
}

// Abandon resets the connection, unless the answer was finished. Left to net/http, TLS would first announce a clean
// end.
func (u *Unfinished) Abandon() {
	if u.socket != nil {
		u.socket.Close()
	}
}
