package conformance

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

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

	go func() {
		defer hangUp()
		relayFrames(open, node, device, func(frame []byte) api.Message { return n.carryResponse(frame) })
	}()
	relayFrames(open, buffered, node, func(frame []byte) api.Message { return n.carryRequest(frame, authorization) })
}

// relayFrames passes on what carry makes of each frame, if that is anything.
func relayFrames(open context.Context, from io.Reader, to io.Writer, carry func(frame []byte) api.Message) {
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
		if message := carry(frames.Bytes()); message != nil && open.Err() == nil {
			_, _ = to.Write(api.AppendFrame(nil, message)) // A broken connection also ends the reading.
		}
	}
}

func (n *network) carryRequest(frame []byte, authorization string) api.Message {
	request := new(api.Request)
	if request.UnmarshalVT(frame) != nil {
		return nil
	}
	if write := request.GetWrite(); write != nil {
		if n.springs(leaving) {
			return nil
		}
		if asJSON, err := protojson.Marshal(write); err == nil {
			n.mayCopy(asJSON, authorization)
		}
	}
	if n.loses() {
		return nil
	}
	return request
}

func (n *network) carryResponse(frame []byte) api.Message {
	response := new(api.Response)
	if response.UnmarshalVT(frame) != nil {
		return nil
	}
	if response.GetAnswer().GetOutcome() == api.Outcome_APPLIED && n.springs(answered) || n.loses() {
		return nil
	}
	if response.Now != 0 {
		response.Now += n.ahead.Load()
	}
	// A library that learns the nodes from the map must still come through the proxies.
	for _, node := range response.GetMap().GetNodes() {
		node.Address = n.proxies[slices.Index(n.cluster.Addresses(), node.Address)].Listener.Addr().String()
	}
	return response
}
