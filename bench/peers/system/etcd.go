package system

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/bench/peers/host"
	"github.com/parcelwise/waybill/bench/peers/load"
)

// etcdClient stores each write under KEY/ID unless that exists, so one put is
// both the event and its completion record. The result is the revision.
type etcdClient struct {
	settings Settings
	// conns all go to the leader.
	conns []*etcd.Client
}

func startEtcd(ctx context.Context, trial Trial, servers *host.Servers) (load.Client, error) {
	addresses, err := host.Addresses(2 * replicas)
	if err != nil {
		return nil, err
	}
	var members []string
	for i, address := range addresses[replicas:] {
		members = append(members, fmt.Sprintf("n%d=http://%s", i, address))
	}
	for i := range replicas {
		name, clients, peers := fmt.Sprint("n", i), "http://"+addresses[i], "http://"+addresses[replicas+i]
		args := []string{
			"--name", name, "--data-dir", name, "--initial-cluster", strings.Join(members, ","),
			"--listen-client-urls", clients, "--advertise-client-urls", clients,
			"--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers,
			"--quota-backend-bytes", strconv.Itoa(8 << 30), "--log-level", "error",
			// A nested transaction counts against the limit too.
			"--max-txn-ops", strconv.Itoa(trial.Settings.count("batch") + 1),
		}
		if err := servers.Start(ctx, name, filepath.Join(trial.Bin, "etcd"), append(args, trial.Settings.serverFlags()...)...); err != nil {
			return nil, err
		}
	}
	var leader string
	err = servers.Await(ctx, func(ctx context.Context) (err error) {
		leader, err = etcdLeader(ctx, addresses[:replicas])
		return err
	})
	if err != nil {
		return nil, err
	}
	c := &etcdClient{settings: trial.Settings}
	for range trial.Settings.count("conns") {
		conn, err := dialEtcd(leader)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		c.conns = append(c.conns, conn)
	}
	return c, nil
}

func dialEtcd(address string) (*etcd.Client, error) {
	return etcd.New(etcd.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
}

// etcdLeader succeeds only if every member answers.
func etcdLeader(ctx context.Context, addresses []string) (leader string, err error) {
	for _, address := range addresses {
		conn, err := dialEtcd(address)
		if err != nil {
			return "", err
		}
		status, err := conn.Status(ctx, address)
		conn.Close()
		if err != nil {
			return "", err
		}
		if status.Leader == status.Header.MemberId {
			leader = address
		}
	}
	if leader == "" {
		return "", errors.New("there is no leader")
	}
	return leader, nil
}

func (c *etcdClient) Queues() int { return 1 }

func (c *etcdClient) Serve(ctx context.Context, queue *load.Queue) error {
	group, ctx := errgroup.WithContext(ctx)
	most := c.settings.count("batch")
	for i := range c.settings.count("window") {
		group.Go(func() error {
			for {
				batch := queue.Take(ctx, most)
				if batch == nil {
					return nil
				}
				if err := etcdSend(ctx, c.conns[i%len(c.conns)], queue, batch); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// etcdSend makes one Raft entry of a batch, with a nested transaction for each write.
func etcdSend(ctx context.Context, conn *etcd.Client, queue *load.Queue, batch []*load.Write) error {
	ops := make([]etcd.Op, len(batch))
	for i, w := range batch {
		key := w.Key.String() + "/" + strconv.Itoa(w.ID)
		ops[i] = etcd.OpTxn(
			[]etcd.Cmp{etcd.Compare(etcd.CreateRevision(key), "=", 0)},
			[]etcd.Op{etcd.OpPut(key, string(w.Payload()))},
			[]etcd.Op{etcd.OpGet(key)})
	}
	if len(batch) == 1 {
		reply, err := conn.Do(ctx, ops[0])
		if err != nil {
			return err
		}
		return etcdAnswer(queue, batch[0], (*pb.TxnResponse)(reply.Txn()), reply.Txn().Header.Revision)
	}
	reply, err := conn.Txn(ctx).Then(ops...).Commit()
	if err != nil {
		return err
	}
	for i, w := range batch {
		if err := etcdAnswer(queue, w, reply.Responses[i].GetResponseTxn(), reply.Header.Revision); err != nil {
			return err
		}
	}
	return nil
}

func etcdAnswer(queue *load.Queue, w *load.Write, reply *pb.TxnResponse, revision int64) error {
	if !reply.Succeeded {
		found := reply.Responses[0].GetResponseRange().Kvs
		if len(found) != 1 {
			return fmt.Errorf("%w: id %d is neither new nor stored", load.ErrWrong, w.ID)
		}
		// A second put would have moved this revision.
		revision = found[0].ModRevision
	}
	queue.Answer(w, revision, !reply.Succeeded)
	return nil
}

func (c *etcdClient) Stored(ctx context.Context) (load.Stored, error) {
	reply, err := c.conns[0].Get(ctx, "", etcd.WithPrefix(), etcd.WithCountOnly())
	if err != nil {
		return load.Stored{}, err
	}
	return load.Stored{Writes: reply.Count}, nil
}
