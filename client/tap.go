package client

import "github.com/parcelwise/waybill/api"

// Tap stands between the library and its connections, to record traffic or to
// play a bad link. It sees every message, pings and requests for the map too.
//
// Each attempt has its own tag, which its response echoes. The library's tags
// are under 1<<63, and it ignores a response whose tag it does not expect, so a
// tap may send copies under tags of its own.
//
// The methods are called from several goroutines. They must not block, change
// the message, or call the Client.
type Tap interface {
	// Request is called before r is sent, and drops it by returning false. The
	// library reuses r and its body, so a tap that keeps r must clone it.
	Request(link Link, r *api.Request) (pass bool)

	// Response is called when r arrives, and drops it by returning false. The
	// library reuses r, but not what r points to.
	Response(link Link, r *api.Response) (pass bool)
}

// Link is one connection, as a Tap sees it. Its methods may be called at any
// time, from any goroutine, and do nothing once the connection is closed.
type Link interface {
	// Addr returns the node's address.
	Addr() string
	// Send sends r without showing it to the tap. The tap does see the response.
	Send(r *api.Request)
	// Break closes the connection, as a failing network would.
	Break()
}

// tapped is the Link of a connection.
type tapped struct{ conn *conn }

func (t tapped) Addr() string        { return t.conn.addr }
func (t tapped) Send(r *api.Request) { t.conn.sendWithin(r, 0) }
func (t tapped) Break()              { t.conn.Close() }
