package peer

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Protocol is what nodes speak on their peer ports. Programs that differ in it exchange nothing: no packet,
// map or report. So it changes with the base format, whose upgrade stops the whole cluster, and with nothing else.
var Protocol = "waybill-peer/" + cluster.BaseFormat.Name()

// ProtocolHeader names the Protocol in every request and answer. A link's handshake has it in Upgrade.
const ProtocolHeader = "Waybill-Protocol"

// ErrOtherProgram means that something answered in another protocol.
var ErrOtherProgram = errors.New("another version of Waybill runs there")

// Guard serves a peer port. It lets only requests in the Protocol through to next.
func Guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(ProtocolHeader, Protocol)
		if spoken := cmp.Or(r.Header.Get(ProtocolHeader), r.Header.Get("Upgrade")); spoken != Protocol {
			http.Error(w, fmt.Sprintf("this node speaks %q, not %.40q: all nodes must run the same version of Waybill", Protocol, spoken), http.StatusBadRequest)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Do makes a request of a peer port, and takes only an answer in the Protocol.
func Do(client *http.Client, request *http.Request) (*http.Response, error) {
	request.Header.Set(ProtocolHeader, Protocol)
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if spoken := response.Header.Get(ProtocolHeader); spoken != Protocol {
		_ = response.Body.Close() // It was only to be read.
		return nil, fmt.Errorf("%s: %w: it speaks %.40q, not %q", request.URL.Host, ErrOtherProgram, spoken, Protocol)
	}
	return response, nil
}
