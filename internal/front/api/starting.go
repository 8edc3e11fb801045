package api

import (
	"io"
	"net/http"

	"quillmesh.dev/quillmesh/internal/front/conns"
	"quillmesh.dev/quillmesh/internal/problem"
)

var errStarting = problem.New(problem.Recovering, "this node is still opening its disk: ask another, and see its log if this lasts")

// StartingServer answers for a node that has not opened its disk yet. It knows no credentials, so it keeps nobody's connection.
func StartingServer() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "ok\n") })
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { refuserFor(r.URL.Path)(w, errStarting) })
	server := &http.Server{
		Handler:        mux,
		Protocols:      new(http.Protocols),
		ReadTimeout:    answerWithin,
		WriteTimeout:   answerWithin,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       conns.ErrorLog(),
	}
	server.Protocols.SetHTTP1(true)
	server.SetKeepAlivesEnabled(false)
	return server
}
