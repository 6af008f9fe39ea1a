package test

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/diagnosis"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestConsoleAndStatusNameAHotKeyItsClientAndASlowLink(t *testing.T) {
	const (
		markup, hidden = `depot/"><img src=x onerror=alert(1)></td><script>alert(1)</script>`, "\x1b[2J\u009b\u202e\n"
		client         = "<b>hub\u202e</b>"
	)
	chromium := findChromium(t)
	// Either end may dial the one connection that n1 and n2 share, so both are behind a delay.
	ends := []netip.Addr{netip.MustParseAddr("127.0.0.3"), netip.MustParseAddr("127.0.0.4")}
	c := start(t, devcluster.Config{Customize: func(i int, spec *devcluster.Spec) {
		if i < len(ends) {
			spec.MoveTo(nil, ends[i])
			spec.Advertise = delayFrom(t, ends[1-i], spec.Listen, 150*time.Millisecond)
		}
	}})
	n3 := c.Node("n3")
	go func() {
		for i := 0; t.Context().Err() == nil; i++ {
			w := write{Client: client, Seq: try(n3, "/v1/time", nil).Now, Key: markup + hidden, Ops: []op{add(1)}}
			if i%4 == 0 {
				w.Client, w.Key = "scanner-17", strconv.Itoa(i)
			}
			try(n3, "/v1/write", w)
			time.Sleep(5 * time.Millisecond)
		}
	}()

	b := openBrowser(t, chromium, n3.URL())
	b.see("#busy-keys tr:nth-child(2)", markup+`\u{1b}[2J\u{9b}\u{202e}\u{a}`+"\t"+`<b>hub\u{202e}</b> 100%`)
	b.see("#busy-clients tr:nth-child(2)", `<b>hub\u{202e}</b>`)
	b.await(`document.querySelector(".diagnosis :is(img, script, b)") === null`, "true")
	b.see("#places .warn", "link between n1 and n2")
	b.await(`document.querySelectorAll("#disks .gauge").length`, "3")

	var status string
	require.Eventually(t, func() bool {
		status = c.verb(n3, "status")
		return strings.Contains(status, strconv.Quote(markup+hidden)) && strings.Contains(status, "100% from "+strconv.Quote(client)) &&
			strings.Contains(status, "link between n1 and n2: median")
	}, patience, 100*time.Millisecond)
	require.Regexp(t, `disk +n3 is \d+% full`, status)
	var encoded string
	require.Eventually(t, func() bool {
		var decoded struct{ Diagnosis diagnosis.Diagnosis }
		encoded = c.verb(n3, "status", "--json")
		return json.Unmarshal([]byte(encoded), &decoded) == nil && len(decoded.Diagnosis.Keys) > 0 && decoded.Diagnosis.Keys[0].Name == markup+hidden
	}, patience, 100*time.Millisecond)
	require.False(t, strings.ContainsAny(status+encoded, "\x1b\u009b\u202e"))

	c.Node("n2").Kill()
	b.see("#silent", "n2")
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(n3.Log)
		return strings.Contains(string(log), `"can't reach a peer" node=n3 peer=n2`)
	}, patience, 100*time.Millisecond)
}

func TestOnlyAnAdminSeesBusyKeysAndClients(t *testing.T) {
	c := startSecured(t)
	node := c.Node("n1")
	get := func(bearer, path string) string {
		request, _ := http.NewRequest(http.MethodGet, node.URL()+path, nil)
		request.Header.Set("Authorization", "Bearer "+bearer)
		response, err := c.web.Do(request)
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	const path = "/v1/admin/diagnosis"
	reader, operator := c.issue("tracker-9", token.Read), c.issue("operator", token.Admin)
	require.Eventually(t, func() bool {
		get(reader, "/v1/record?key=parcel/1Z9")
		var d diagnosis.Diagnosis
		return json.Unmarshal([]byte(get(operator, path)), &d) == nil && len(d.Keys) == 1 && d.Keys[0].Name == "parcel/1Z9" &&
			len(d.Clients) == 1 && d.Clients[0].Name == "tracker-9"
	}, patience, 20*time.Millisecond)

	require.Equal(t, http.StatusUnauthorized, c.ask(node, "", path, nil).Status)
	require.Equal(t, http.StatusForbidden, c.ask(node, reader, path, nil).Status)
	require.Equal(t, http.StatusForbidden, c.ask(node, c.issue("scanner-17", token.Write), path, nil).Status)
	var metrics string
	require.Eventually(t, func() bool {
		metrics = get(reader, "/metrics")
		return strings.Contains(metrics, "waybill_disk_free_bytes")
	}, patience, 100*time.Millisecond)
	require.NotRegexp(t, "1Z9|tracker-9", metrics)
}

// delayFrom returns another address for a node. What one host sends to its peer port there comes late.
func delayFrom(t *testing.T, host netip.Addr, node string, delay time.Duration) string {
	const ports, peerPort = 4, 1
	back, front := netip.MustParseAddrPort(node), netip.MustParseAddr("127.0.0.2")
	for offset := range uint16(ports) {
		listener, err := net.Listen("tcp", netip.AddrPortFrom(front, back.Port()+offset).String())
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		go func() {
			for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
				out, err := net.Dial("tcp", netip.AddrPortFrom(back.Addr(), back.Port()+offset).String())
				if err != nil {
					in.Close()
					continue
				}
				go copyLate(in, out, 0)
				if offset == peerPort && in.RemoteAddr().(*net.TCPAddr).AddrPort().Addr() == host {
					go copyLate(out, in, delay)
				} else {
					go copyLate(out, in, 0)
				}
			}
		}()
	}
	return netip.AddrPortFrom(front, back.Port()).String()
}

func copyLate(to, from net.Conn, delay time.Duration) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 1024)
	go func() {
		defer to.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data) // If it has closed, the other direction closes from.
		}
	}()
	defer close(pieces)
	for {
		data := make([]byte, 4<<10)
		n, err := from.Read(data)
		if pieces <- (piece{data[:n], time.Now().Add(delay)}); err != nil {
			return
		}
	}
}
