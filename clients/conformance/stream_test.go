package conformance

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/api"
)

// relay carries the frames of a stream. A lost one vanishes, and the connection lives on.
func (n *network) relay(online context.Context, w http.ResponseWriter, upgraded *http.Response, authorization string) {
	node := upgraded.Body.(io.ReadWriteCloser)
	device, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	open, hangUp := context.WithCancel(online)
	defer hangUp()
	context.AfterFunc(open, func() {
		device.Close()
		node.Close()
	})
	fmt.Fprintf(device, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n%s: %s\r\n\r\n",
		api.StreamProtocol, api.ClusterHeader, upgraded.Header.Get(api.ClusterHeader), api.LineageHeader, upgraded.Header.Get(api.LineageHeader))

	s := &stream{network: n, device: device, authorization: authorization}
	go func() {
		defer hangUp()
		relayFrames(open, node, device, s.carryResponse)
	}()
	relayFrames(open, buffered, node, s.carryRequest)
}

// stream is one that is relayed.
type stream struct {
	*network
	device        io.Writer
	authorization string
	// writes and unheard have tags.
	writes, unheard sync.Map
}

// relayFrames passes on what carry makes of each frame, if that is anything.
func relayFrames(open context.Context, from io.Reader, to io.Writer, carry func(message []byte) (frame []byte)) {
	frames := bufio.NewScanner(from)
	frames.Buffer(nil, 2*api.MaxFrameSize)
	frames.Split(func(data []byte, _ bool) (int, []byte, error) {
		frame, size, err := api.CutFrame(data)
		if err != nil || size > len(data) {
			return 0, nil, err
		}
		return size, frame, nil
	})
	for frames.Scan() && open.Err() == nil {
		if frame := carry(frames.Bytes()); frame != nil && open.Err() == nil {
			_, _ = to.Write(frame) // A broken connection also ends the reading.
		}
	}
}

func (s *stream) carryRequest(message []byte) []byte {
	request := new(api.Request)
	if request.UnmarshalVT(message) != nil {
		return nil
	}
	items := itemsOfFrame(request)
	fate, refusals := s.fatesOf(items, s.authorization)
	frame := api.AppendFrame(nil, request)
	switch {
	case fate.lost || s.loses():
		return nil
	case fate.garbled:
		frame[len(frame)-1] ^= 1
	case len(refusals) > 0 && refusals[0] != nil:
		_, _ = s.device.Write(api.AppendFrame(nil, &api.Response{Tag: request.Tag, Response: &api.Response_Answer{Answer: refusals[0]}}))
		return nil
	case fate.unheard:
		s.unheard.Store(request.Tag, true)
	case slices.ContainsFunc(items, item.isWrite):
		s.writes.Store(request.Tag, true)
	}
	return frame
}

func (s *stream) carryResponse(message []byte) []byte {
	response := new(api.Response)
	if response.UnmarshalVT(message) != nil {
		return nil
	}
	_, toWrite := s.writes.Load(response.Tag)
	_, unheard := s.unheard.Load(response.Tag)
	if unheard || toWrite && response.GetAnswer().GetOutcome() == api.Outcome_APPLIED && s.springs(answered) || s.loses() {
		return nil
	}
	if response.Now != 0 {
		response.Now += s.ahead.Load()
	}
	// A library that learns the nodes from the map must still come through the proxies.
	for _, node := range response.GetMap().GetNodes() {
		node.Address = s.proxies[slices.Index(s.cluster.Addresses(), node.Address)].Listener.Addr().String()
	}
	return api.AppendFrame(nil, response)
}
