package byname

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"

	"golang.org/x/net/dns/dnsmessage"
)

// Resolver returns one that answers from the book. As net.DefaultResolver it brings the rule to a library that takes no dialer, such as etcd's.
// Go offers no way in but to play its name server, and reads the hosts file before it asks that.
// Held returns what another process's book holds.
func (b *Book) Resolver(held func() map[string]netip.Addr) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			defer ours.Close()
			_ = b.serve(ctx, ours, held()) // The resolver meets the end of the pipe.
		}()
		return theirs, nil
	}}
}

// serve answers one question, framed as over TCP.
func (b *Book) serve(ctx context.Context, conn io.ReadWriter, held map[string]netip.Addr) error {
	var size uint16
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return err
	}
	query := make([]byte, size)
	if _, err := io.ReadFull(conn, query); err != nil {
		return err
	}
	var message dnsmessage.Message
	if err := message.Unpack(query); err != nil || len(message.Questions) != 1 {
		return err
	}
	question := message.Questions[0]
	// A name is tried with each search domain first, so failures too must come quickly in an outage.
	known, err := b.await(ctx, question.Name.String(), func(e entry) bool { return len(e.addrs) > 0 || e.failure != nil })
	if err != nil {
		return err
	}
	if known.held = heldFor(question.Name.String(), held); known.misleads() {
		known.addrs = []netip.Addr{known.held} // The resolver would put several in an order of its own.
	}
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	if failure, ok := errors.AsType[*net.DNSError](known.failure); len(known.addrs) == 0 && ok && failure.IsNotFound {
		message.RCode = dnsmessage.RCodeNameError
	} else if len(known.addrs) == 0 {
		message.RCode = dnsmessage.RCodeServerFailure
	}
	for _, addr := range known.addrs {
		header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
		if addr.Is4() && question.Type == dnsmessage.TypeA {
			message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: addr.As4()}})
		} else if addr.Is6() && question.Type == dnsmessage.TypeAAAA {
			message.Answers = append(message.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: addr.As16()}})
		}
	}
	answer, err := message.Pack()
	if err == nil {
		_, err = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
	}
	return err
}

// heldFor is for a name that may have been given a search domain.
func heldFor(name string, held map[string]netip.Addr) netip.Addr {
	for !held[name].IsValid() && name != "" {
		name = name[:max(0, strings.LastIndexByte(name, '.'))]
	}
	return held[name]
}
