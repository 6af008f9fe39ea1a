package drill

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/api"
)

// stream speaks the library's protocol with none of its retries or routing, so
// that a request stays with the node that it was sent to.
type stream struct {
	net.Conn
	in *bufio.Reader
}

func (f *fleet) dialStream(ctx context.Context, n *node, patience time.Duration) (*stream, error) {
	dialer := net.Dialer{Timeout: patience}
	conn, err := dialer.DialContext(ctx, "tcp", n.Address())
	if err != nil {
		return nil, err
	}
	if config := f.cluster.TLS(); config != nil {
		config.ServerName, _, _ = net.SplitHostPort(n.Address())
		conn = tls.Client(conn, config)
	}
	s := &stream{conn, bufio.NewReader(conn)}
	if err := errors.Join(s.SetDeadline(time.Now().Add(patience)), f.upgrade(s, n)); err != nil {
		conn.Close()
		return nil, err
	}
	return s, nil
}

func (f *fleet) upgrade(s *stream, n *node) error {
	request, err := http.NewRequest(http.MethodGet, n.URL()+api.StreamPath, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", api.StreamProtocol)
	f.authorize(request)
	if err := request.Write(s); err != nil {
		return err
	}
	response, err := http.ReadResponse(s.in, nil)
	if err == nil && response.StatusCode != http.StatusSwitchingProtocols {
		err = fmt.Errorf("%s refused the stream: %s", n.Name, response.Status)
	}
	return err
}

func (s *stream) send(request *api.Request) error {
	_, err := s.Write(api.AppendFrame(nil, request))
	return err
}

func (s *stream) receive() (*api.Response, error) {
	var frame []byte
	for {
		message, size, err := api.CutFrame(frame)
		if err != nil {
			return nil, err
		}
		if size <= len(frame) {
			response := new(api.Response)
			return response, response.UnmarshalVT(message)
		}
		more := make([]byte, size-len(frame))
		if _, err := io.ReadFull(s.in, more); err != nil {
			return nil, err
		}
		frame = append(frame, more...)
	}
}

// ownership is one node's view of who owns each shard.
type ownership struct{ *api.ShardMap }

func (f *fleet) owners(ctx context.Context, n *node) (ownership, error) {
	s, err := f.dialStream(ctx, n, 5*time.Second)
	if err != nil {
		return ownership{}, err
	}
	defer s.Close()
	if err := s.send(&api.Request{Tag: 1, Request: &api.Request_Map{Map: &api.MapRequest{Owners: true}}}); err != nil {
		return ownership{}, err
	}
	response, err := s.receive()
	for err == nil && response.Tag == 0 { // A notice, such as that the request waits its turn.
		response, err = s.receive()
	}
	if err == nil && len(response.GetMap().GetOwners()) != f.config.Shards {
		err = fmt.Errorf("%s gave no map of owners: %v", n.Name, response)
	}
	return ownership{response.GetMap()}, err
}

func (o ownership) shardsOf(n *node) (shards []uint32) {
	for _, known := range o.Nodes {
		for shard, owner := range o.Owners {
			if known.Name == n.Name && owner == known.Id {
				shards = append(shards, uint32(shard))
			}
		}
	}
	return shards
}
