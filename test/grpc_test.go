package test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

const service = "waybill.v1.Waybill"

// rpcClient calls one node with gRPC's own library.
type rpcClient struct {
	*grpc.ClientConn
	t   *testing.T
	ctx context.Context
}

func (c cluster) dialRPC(node *devcluster.Node) rpcClient {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	security := insecure.NewCredentials()
	if c.TLS() != nil {
		text, err := c.Token("scanner-17", token.Write, 1)
		require.NoError(c.t, err)
		security, ctx = credentials.NewTLS(c.TLS()), metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+text)
	}
	conn, err := grpc.NewClient(node.Address(), grpc.WithTransportCredentials(security))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return rpcClient{conn, c.t, ctx}
}

// read retries for as long as the status invites it.
func (r rpcClient) read(method string, in, out proto.Message) error {
	for ; ; time.Sleep(20 * time.Millisecond) {
		if err := r.Invoke(r.ctx, "/"+service+"/"+method, in, out); status.Code(err) != codes.Unavailable {
			return err
		}
	}
}

// settle retries until the answer is final. A node that is up never gives a status.
func (r rpcClient) settle(method string, in proto.Message) *api.Answer {
	for ; ; time.Sleep(20 * time.Millisecond) {
		answer := &api.Answer{}
		require.NoError(r.t, r.Invoke(r.ctx, "/"+service+"/"+method, in, answer))
		if answer.Outcome != api.Outcome_UNKNOWN {
			return answer
		}
	}
}

func TestGRPCThroughAFailover(t *testing.T) {
	t.Parallel()
	for name, secure := range map[string]bool{"plain": false, "secure": true} {
		t.Run(name, func(t *testing.T) {
			c := start(t, devcluster.Config{Secure: secure})
			first, key := c.dialRPC(c.Nodes()[0]), &api.KeyRequest{Key: "parcel/1Z9"}
			first.requireHealthAndReflection()

			now, route, record, page := &api.Time{}, &api.Route{}, &api.Record{}, &api.HistoryPage{}
			require.Equal(t, codes.NotFound, status.Code(first.read("GetRecord", key, record)))
			require.NoError(t, first.read("GetTime", &api.Empty{}, now))
			w := &api.WriteRequest{Client: "scanner-17", Seq: now.Now, Key: key.Key, Ops: []*api.Op{
				{Op: &api.Op_Add{Add: &api.Add{Field: "cod_cents", Amount: 4000}}},
				{Op: &api.Op_Append{Append: &api.Append{Field: "history", Event: "collected $40"}}},
			}}
			require.Equal(t, api.Outcome_APPLIED, first.settle("Write", w).Outcome)

			require.NoError(t, first.read("GetRoute", key, route))
			c.Node(route.Owner).Kill()
			survivor := c.Nodes()[0]
			if !survivor.Running() {
				survivor = c.Nodes()[1]
			}
			second, id := c.dialRPC(survivor), &api.WriteID{Client: w.Client, Seq: w.Seq, Key: w.Key}
			for method, in := range map[string]proto.Message{"Write": w, "Cancel": id, "GetOutcome": id} {
				require.EqualValues(t, 4000, second.settle(method, in).Results[0].GetTotal(), method)
			}
			w.Seq, id.Seq = w.Seq+1, id.Seq+1
			require.Equal(t, api.Cause_CANCELLED, second.settle("Cancel", id).Cause)
			require.Equal(t, api.Outcome_NOT_APPLIED, second.settle("Write", w).Outcome)

			require.NoError(t, second.read("GetRecord", key, record))
			require.EqualValues(t, 4000, record.Counters["cod_cents"])
			require.NoError(t, second.read("GetHistory", &api.HistoryRequest{Key: key.Key, Field: "history"}, page))
			require.Len(t, page.Events, 1)
		})
	}
}

// Callers share three connections, and take any status for UNKNOWN, while each node is killed in turn.
func TestGRPCCountsEachWriteOnceWhileNodesDie(t *testing.T) {
	const callers, writesBetweenKills = 48, 1000
	c := start(t, devcluster.Config{Secure: true})
	var nodes []rpcClient
	for _, node := range c.Nodes() {
		nodes = append(nodes, c.dialRPC(node))
	}
	now := &api.Time{}
	require.NoError(t, nodes[0].read("GetTime", &api.Empty{}, now))

	var applied, retried atomic.Int64
	var stopping atomic.Bool
	var calling errgroup.Group
	for i := range callers {
		calling.Go(func() error {
			w := &api.WriteRequest{Client: fmt.Sprint("scanner-17/", i), Seq: now.Now, Key: fmt.Sprint("bag/", i)}
			w.Ops = []*api.Op{{Op: &api.Op_Add{Add: &api.Add{Field: "parcels", Amount: 1}}}}
			for attempt, total := i, int64(1); !stopping.Load(); attempt++ {
				node, answer := nodes[attempt%len(nodes)], &api.Answer{}
				err := node.Invoke(node.ctx, "/"+service+"/Write", w, answer)
				if err != nil || answer.Outcome == api.Outcome_UNKNOWN {
					retried.Add(1)
					time.Sleep(5 * time.Millisecond)
					continue
				}
				if answer.Outcome != api.Outcome_APPLIED || answer.Results[0].GetTotal() != total {
					return fmt.Errorf("write %d to %s got %v", total, w.Key, answer)
				}
				applied.Add(1)
				w.Seq, total = w.Seq+1, total+1
			}
			return nil
		})
	}
	defer func() {
		stopping.Store(true)
		require.NoError(t, calling.Wait())
		require.Positive(t, retried.Load())
		t.Logf("%d writes, %d retries", applied.Load(), retried.Load())
	}()
	awaitWrites := func() {
		goal := applied.Load() + writesBetweenKills
		require.Eventually(t, func() bool { return applied.Load() >= goal }, patience, time.Millisecond)
	}
	for _, node := range c.Nodes() {
		awaitWrites()
		c.restart(node)
	}
	awaitWrites()
}

func (r rpcClient) requireHealthAndReflection() {
	require.Eventually(r.t, func() bool {
		checked, _ := health.NewHealthClient(r).Check(r.ctx, &health.HealthCheckRequest{})
		return checked.GetStatus() == health.HealthCheckResponse_SERVING
	}, patience, 20*time.Millisecond)

	stream, err := reflection.NewServerReflectionClient(r).ServerReflectionInfo(r.ctx)
	require.NoError(r.t, err)
	ask := func(request *reflection.ServerReflectionRequest) *reflection.ServerReflectionResponse {
		require.NoError(r.t, stream.Send(request))
		response, err := stream.Recv()
		require.NoError(r.t, err)
		require.Nil(r.t, response.GetErrorResponse())
		return response
	}
	listed := ask(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}})
	var described []string
	for _, s := range listed.GetListServicesResponse().Service {
		symbol := &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: s.Name}
		encoded := ask(&reflection.ServerReflectionRequest{MessageRequest: symbol}).GetFileDescriptorResponse().FileDescriptorProto[0]
		file := &descriptorpb.FileDescriptorProto{}
		require.NoError(r.t, proto.Unmarshal(encoded, file))
		described = append(described, file.GetPackage()+"."+file.Service[0].GetName())
	}
	require.ElementsMatch(r.t, []string{service, "grpc.health.v1.Health"}, described)
	require.NoError(r.t, stream.CloseSend())
}
