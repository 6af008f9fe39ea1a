package server

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/gorilla/websocket"
)

// This carries the same frames in WebSocket messages, to see what that would cost.

var benchTransports = append([]transport{{name: "websocket"}}, transports...)

type webSocket struct {
	net.Conn
	socket  *websocket.Conn
	message io.Reader
	writing sync.Mutex
}

func (w *webSocket) Read(p []byte) (n int, err error) {
	for n == 0 && err == nil {
		if w.message == nil {
			if _, w.message, err = w.socket.NextReader(); err != nil {
				return 0, err
			}
		}
		if n, err = w.message.Read(p); err == io.EOF {
			w.message, err = nil, nil
		}
	}
	return n, err
}

func (w *webSocket) Write(p []byte) (int, error) {
	w.writing.Lock()
	defer w.writing.Unlock()
	return len(p), w.socket.WriteMessage(websocket.BinaryMessage, p)
}

func (r *rig) serveWebSocket(w http.ResponseWriter, request *http.Request) {
	upgrader := websocket.Upgrader{ReadBufferSize: 1 << 10, WriteBufferSize: 1 << 10}
	if socket, err := upgrader.Upgrade(w, request, nil); err == nil {
		must(r.startStream(&pass{conn: &webSocket{Conn: socket.NetConn(), socket: socket}}, nil))
	}
}

func dialWebSocket(address string) peer {
	socket, _, err := websocket.DefaultDialer.Dial("ws://"+address+"/debug/websocket", nil)
	must(err)
	conn := &webSocket{Conn: socket.NetConn(), socket: socket}
	return peer{conn: conn, reader: bufio.NewReader(conn)}
}
