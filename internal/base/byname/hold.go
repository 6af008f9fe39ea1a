package byname

// A connection on which the right party has answered says more than a name does. While one is open, its address is held.

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// maxFormer is how many addresses of a name are remembered.
const maxFormer = 16

// Hold says that the host of an address has proved to be at one end of a connection, which lasts as long as ctx.
// That counts only if its name has ever led there, as the end may be a proxy's.
func (b *Book) Hold(ctx context.Context, address string, end net.Addr) {
	host, _, _ := net.SplitHostPort(address)
	at, err := netip.ParseAddrPort(end.String())
	if err != nil || !IsName(host) {
		return
	}
	addr := at.Addr().Unmap()
	b.latest(host)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.holds[host] = append(b.holds[host], addr)
	context.AfterFunc(ctx, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		i := slices.Index(b.holds[host], addr)
		if b.holds[host] = slices.Delete(b.holds[host], i, i+1); len(b.holds[host]) == 0 {
			delete(b.holds, host)
		}
	})
}

// Held returns the latest address that is held for each name.
func (b *Book) Held() map[string]netip.Addr {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := map[string]netip.Addr{}
	for host := range b.holds {
		if addr := b.heldLocked(host); addr.IsValid() {
			all[host] = addr
		}
	}
	return all
}

func (b *Book) heldLocked(host string) netip.Addr {
	for _, addr := range slices.Backward(b.holds[host]) {
		if e := b.entries[host]; e != nil && slices.Contains(e.former, addr) {
			return addr
		}
	}
	return netip.Addr{}
}

// misleads reports whether the name's answer lacks the address that is held for it.
func (e *entry) misleads() bool {
	return e.held.IsValid() && len(e.addrs) > 0 && !slices.Contains(e.addrs, e.held)
}

// toTry returns the addresses for a dial. The answer's are among them in any case, as a connection may outlast its machine.
func (e *entry) toTry() []netip.Addr {
	if e.misleads() {
		return append([]netip.Addr{e.held}, e.addrs...)
	}
	return e.addrs
}

// remember adds the latest answer to the former ones.
func (e *entry) remember() {
	former := slices.DeleteFunc(slices.Clone(e.former), func(a netip.Addr) bool { return slices.Contains(e.addrs, a) })
	former = append(former, e.addrs...)
	e.former = former[max(0, len(former)-maxFormer):]
}
