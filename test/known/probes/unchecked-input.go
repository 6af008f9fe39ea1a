//go:build ignore

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func field(buf []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buf, number, protowire.BytesType), content)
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

func longTTL(c *client.Client) {
	must(c.Write(patient(), "ttl", client.Add("cod", 4000)))
	seconds := uint64(1<<32 + 2)
	if control {
		seconds = 1<<32 - 1
	}
	number := new(api.Op).ProtoReflect().Descriptor().Fields().ByName("expire").Number()
	op := field(nil, number, protowire.AppendVarint([]byte{1 << 3}, seconds))
	answer := byGRPC(field(api.AppendMessage(nil, &api.WriteRequest{Client: "c", Seq: uint64(time.Now().UnixMicro()), Key: "ttl"}), 5, op))
	time.Sleep(3 * time.Second)
	if _, err := c.Get(patient(), "ttl"); err != nil {
		bug("ttl_seconds %d was %v, and 3 s later: %v", seconds, answer.Outcome, err)
	}
	mended("ttl_seconds %d was %v, and the record is there", seconds, answer.Outcome)
}

func nilCallback(c *client.Client) {
	var done func(client.Receipt, error)
	if control {
		done = func(client.Receipt, error) {}
	}
	err := c.WriteAsync(context.Background(), "nil", []client.Op{client.Add("cod", 4000)}, done)
	time.Sleep(time.Second)
	must(c.Write(within(5*time.Second), "nil", client.Add("cod", 1)))
	c.Close()
	mended("WriteAsync returned %v, and the program goes on", err)
}

func main() {
	map[string]func(*client.Client){"ttl": longTTL, "nil": nilCallback}[os.Args[1]](dial(client.Config{Name: "probe"}))
}
