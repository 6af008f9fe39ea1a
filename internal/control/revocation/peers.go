package revocation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// sample returns so many random nodes, and reorders the slice.
func sample(nodes []cluster.Node, count int) []cluster.Node {
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(count, len(nodes))]
}

// callEach returns the names of the nodes for which call failed.
func callEach(nodes []cluster.Node, call func(cluster.Node) error) (missed []string) {
	missed = make([]string, len(nodes))
	var calls errgroup.Group
	calls.SetLimit(maxPushes)
	for i, node := range nodes {
		calls.Go(func() error {
			if call(node) != nil {
				missed[i] = node.Name
			}
			return nil
		})
	}
	_ = calls.Wait() // None fails.
	return slices.DeleteFunc(missed, func(name string) bool { return name == "" })
}

// exchange posts news to a node. Without any, it gives take the node's list, unless that has the digest.
// It returns the header of any answer that is from that node.
func exchange(ctx context.Context, client *http.Client, node cluster.Node, path, digest string, news []byte, take func(io.Reader) error) (http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	method := http.MethodPost
	if news == nil {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+node.PeerAddr+path, bytes.NewReader(news))
	if err != nil {
		return nil, err
	}
	request.Header.Set("If-None-Match", digest)
	request.Header["Idempotency-Key"] = nil // So net/http dials again if the node hangs up on an old connection.
	response, err := peer.Do(client, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch {
	case response.TLS != nil && pki.NodeName(*response.TLS) != node.Name:
		return nil, fmt.Errorf("%s answered at the address of %s", pki.NodeName(*response.TLS), node.Name)
	case response.StatusCode == http.StatusOK && news == nil:
		err = take(response.Body)
	case response.StatusCode != http.StatusOK && response.StatusCode != http.StatusNotModified:
		err = fmt.Errorf("%s answered %s", node.Name, response.Status)
	}
	return response.Header, err
}

func readSealed(body io.Reader, into any) error {
	data, err := io.ReadAll(io.LimitReader(body, sealed.MaxSize))
	if err != nil {
		return err
	}
	return sealed.Decode(data, into)
}
