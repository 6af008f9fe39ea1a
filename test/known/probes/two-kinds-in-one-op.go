//go:build ignore

package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func field(buf []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buf, number, protowire.BytesType), content)
}

func encode(key string, a, b client.Op) []byte {
	write := api.AppendMessage(nil, &api.WriteRequest{Client: "c", Seq: uint64(time.Now().UnixMicro()), Key: key})
	if control {
		return field(field(write, 5, api.AppendMessage(nil, a)), 5, api.AppendMessage(nil, b))
	}
	return field(write, 5, api.AppendMessage(api.AppendMessage(nil, a), b))
}

func byGRPC(write []byte) *api.Answer {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	web := &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{Protocols: protocols}}
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(write))), write...)
	response := must(web.Post("http://"+addrs[0]+"/waybill.v1.Waybill/Write", "application/grpc", bytes.NewReader(body)))
	answer := new(api.Answer)
	check(answer.UnmarshalVT(must(io.ReadAll(response.Body))[5:]))
	return answer
}

func byStream(write []byte) *api.Answer {
	conn := must(net.Dial("tcp", addrs[0]))
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(10 * time.Second))
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", api.StreamPath, addrs[0], api.StreamProtocol)
	in := bufio.NewReader(conn)
	must(http.ReadResponse(in, nil))
	frame := field(append(api.BeginFrame(nil), 1<<3, 1), 2, write)
	api.EndFrame(frame)
	must(conn.Write(frame))
	header := make([]byte, api.FrameHeaderSize)
	must(io.ReadFull(in, header))
	message := make([]byte, binary.LittleEndian.Uint32(header))
	must(io.ReadFull(in, message))
	response := new(api.Response)
	check(response.UnmarshalVT(message))
	return response.GetAnswer()
}

func main() {
	c, wrong := dial(client.Config{Name: "reader"}), 0
	for name, send := range map[string]func([]byte) *api.Answer{"gRPC": byGRPC, "stream": byStream} {
		key := "parcel/" + name
		must(c.Write(patient(), key, client.Set("state", "out")))

		answer := send(encode(key, client.Add("cod", 4000), client.Move("state", "out", "delivered")))
		record := must(c.Get(patient(), key))
		fmt.Printf("%s, add and move: %v; the record is %v\n", name, answer.Outcome, record)
		if answer.Outcome == api.Outcome_APPLIED && record.Counters["cod"] != 4000 {
			wrong++
		}

		answer = send(encode(key, client.Move("state", "returned", "closed"), client.ExpireAfter(time.Minute)))
		record = must(c.Get(patient(), key))
		fmt.Printf("%s, a move that must fail and expire: %v; the record is %v\n", name, answer.Outcome, record)
		if answer.Outcome == api.Outcome_APPLIED || record.ExpiresAt != 0 {
			wrong++
		}
	}
	if wrong > 0 {
		bug("%d of 4 writes were APPLIED with an amount or a condition dropped", wrong)
	}
	mended("nothing was dropped in silence")
}
