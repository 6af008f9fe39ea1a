package system

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/parcelwise/waybill/bench/peers/host"
	"github.com/parcelwise/waybill/bench/peers/load"
)

const natsConfig = `
server_name: %q
listen: %q
jetstream { store_dir: %q, sync_interval: always }
cluster { name: compare, listen: %q, routes: ["nats://%s"] }
`

// natsClient appends each write to its key's stream, which drops repeated ids.
// The result is the position in the stream. Each queue has a connection to its stream's leader.
type natsClient struct {
	settings Settings
	streams  []jetstream.Stream
	conns    []*nats.Conn
}

func startNATS(ctx context.Context, trial Trial, servers *host.Servers) (load.Client, error) {
	addresses, err := host.Addresses(2 * replicas)
	if err != nil {
		return nil, err
	}
	routes, byName := addresses[replicas:], map[string]string{}
	for i := range replicas {
		name := fmt.Sprint("n", i)
		byName[name] = addresses[i]
		dir := filepath.Join(trial.Dir, name)
		config := fmt.Sprintf(natsConfig, name, addresses[i], dir, routes[i], strings.Join(routes, `", "nats://`))
		if err := os.WriteFile(dir+".conf", []byte(config), 0o644); err != nil {
			return nil, err
		}
		args := append([]string{"--config", dir + ".conf"}, trial.Settings.serverFlags()...)
		if err := servers.Start(ctx, name, filepath.Join(trial.Bin, "nats-server"), args...); err != nil {
			return nil, err
		}
	}
	connect := func(address string) (conn *nats.Conn, err error) {
		err = servers.Await(ctx, func(context.Context) error {
			if conn, err = nats.Connect(address, nats.NoReconnect()); err == nil {
				context.AfterFunc(ctx, conn.Close)
			}
			return err
		})
		return conn, err
	}
	control, err := connect(addresses[0])
	if err != nil {
		return nil, err
	}
	c := &natsClient{settings: trial.Settings}
	for range trial.Settings.count("streams") {
		if err := servers.Await(ctx, func(ctx context.Context) error { return c.addStream(ctx, control) }); err != nil {
			return nil, err
		}
	}
	for i := range len(c.streams) * trial.Settings.count("conns") {
		conn, err := connect(byName[c.streams[i%len(c.streams)].CachedInfo().Cluster.Leader])
		if err != nil {
			return nil, err
		}
		c.conns = append(c.conns, conn)
	}
	return c, nil
}

func (c *natsClient) addStream(ctx context.Context, control *nats.Conn) error {
	js, err := jetstream.New(control)
	if err != nil {
		return err
	}
	// A request gets no answer while the cluster has no leader, and asking again is safe.
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	name := fmt.Sprint("s", len(c.streams))
	stream, err := js.CreateStream(ctx, jetstream.StreamConfig{
		Name: name, Subjects: []string{name + ".>"},
		Storage: jetstream.FileStorage, Replicas: replicas, Duplicates: 15 * time.Minute,
	})
	if err != nil {
		return err
	}
	if cluster := stream.CachedInfo().Cluster; cluster == nil || cluster.Leader == "" {
		return errors.New("the stream has no leader")
	}
	c.streams = append(c.streams, stream)
	return nil
}

func (c *natsClient) Queues() int { return len(c.conns) }

// Serve uses plain publishes with a reply subject. That is what the library's
// PublishAsync sends, without its lock, future and timer for each message.
func (c *natsClient) Serve(ctx context.Context, queue *load.Queue) error {
	conn, inbox := c.conns[queue.Number], fmt.Sprintf("ack.%d.", queue.Number)
	acks, err := conn.SubscribeSync(inbox + "*")
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	window := make(chan struct{}, c.settings.count("window"))
	go func() { stop(c.publish(ctx, queue, inbox, window)) }()
	for {
		reply, err := acks.NextMsgWithContext(ctx)
		if err != nil {
			stop(err)
			return context.Cause(ctx)
		}
		var ack jetstream.PubAck
		index, err := strconv.Atoi(strings.TrimPrefix(reply.Subject, inbox))
		if err != nil || json.Unmarshal(reply.Data, &ack) != nil || ack.Sequence == 0 {
			stop(fmt.Errorf("a publish was refused: %s", reply.Data))
			return context.Cause(ctx)
		}
		queue.Answer(queue.Write(index), int64(ack.Sequence), ack.Duplicate)
		<-window
	}
}

func (c *natsClient) publish(ctx context.Context, queue *load.Queue, inbox string, window chan<- struct{}) error {
	stream := fmt.Sprintf("s%d.", queue.Number%len(c.streams))
	subjectPerKey := c.settings["subjects"] == "key"
	for ctx.Err() == nil {
		for _, w := range queue.Take(ctx, 256) {
			select {
			case window <- struct{}{}:
			case <-ctx.Done():
				return nil
			}
			msg := &nats.Msg{Reply: inbox + strconv.Itoa(w.Index), Header: nats.Header{jetstream.MsgIDHeader: {strconv.Itoa(w.ID)}}}
			if subjectPerKey {
				msg.Subject, msg.Data = stream+w.Key.String(), w.Payload()
			} else {
				msg.Subject, msg.Data = stream+"all", append([]byte(w.Key.String()+" "), w.Payload()...)
			}
			if err := c.conns[queue.Number].PublishMsg(msg); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *natsClient) Stored(ctx context.Context) (stored load.Stored, err error) {
	for _, stream := range c.streams {
		info, err := stream.Info(ctx)
		if err != nil {
			return stored, err
		}
		stored.Writes += int64(info.State.Msgs)
	}
	return stored, nil
}
