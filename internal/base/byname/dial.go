package byname

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"time"
)

// stagger is how long one of a name's addresses is tried alone, as in RFC 8305.
const stagger = 250 * time.Millisecond

// Dialer is a net.Dialer that finds names in a book.
type Dialer struct {
	net.Dialer
	// Book defaults to System.
	Book *Book
}

type insisting struct{}

// Insist returns a context whose dials take only the name's present answer. It is for those who conclude something from finding nobody there.
func Insist(ctx context.Context) context.Context { return context.WithValue(ctx, insisting{}, true) }

// DialContext is that of net.Dialer.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || !IsName(host) || ctx.Value(insisting{}) != nil {
		return d.Dialer.DialContext(ctx, network, address)
	}
	if d.Timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.Timeout)
		defer cancel()
	}
	known, err := d.book().await(ctx, host, func(e entry) bool { return len(e.addrs) > 0 })
	if len(known.addrs) == 0 || err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: cmp.Or(err, known.failure, error(errNoAddress))}
	}
	return d.race(ctx, network, host, port, known)
}

var errNoAddress = &net.AddrError{Err: "no suitable address found"}

func (d *Dialer) book() *Book { return cmp.Or(d.Book, System) }

// IsName reports whether a host is one, and not an IP address.
func IsName(host string) bool {
	_, err := netip.ParseAddr(host)
	return host != "" && err != nil
}

// race dials a name's addresses, a little apart, and returns the first connection. Those that a late look-up brings join in.
func (d *Dialer) race(ctx context.Context, network, host, port string, known entry) (_ net.Conn, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, decided := make(chan result), make(chan struct{})
	defer close(decided)
	var tried []netip.Addr
	for running, news := 0, known.done; ; {
		var next <-chan time.Time
		addrs := known.toTry()
		if i := slices.IndexFunc(addrs, func(a netip.Addr) bool { return d.suits(a) && !slices.Contains(tried, a) }); i >= 0 {
			addr := addrs[i]
			tried, running, next = append(tried, addr), running+1, time.After(stagger)
			go func() {
				conn, err := d.Dialer.DialContext(ctx, network, net.JoinHostPort(addr.String(), port))
				select {
				case results <- result{conn, err}:
				case <-decided:
					if err == nil {
						_ = conn.Close() // It was never used.
					}
				}
			}()
		} else if running == 0 {
			return nil, cmp.Or(failure, error(errNoAddress))
		}
		if known.ended() && slices.Equal(known.addrs, d.book().latest(host).addrs) {
			news = nil
		}
		select {
		case r := <-results:
			if running--; r.err == nil {
				return r.conn, nil
			}
			failure = cmp.Or(failure, r.err)
		case <-news:
			known, news = d.book().latest(host), nil
		case <-next:
		}
	}
}

// suits reports whether an address can be reached from the local one.
func (d *Dialer) suits(addr netip.Addr) bool {
	local, ok := d.LocalAddr.(*net.TCPAddr)
	return !ok || local.IP == nil || local.IP.IsUnspecified() || (local.IP.To4() != nil) == addr.Is4()
}
