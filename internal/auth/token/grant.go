package token

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/call"
)

// Grant is a token whose signature was good. Its methods decide all that its holder may do, by whatever way it comes in.
type Grant struct {
	Claims
	signer ed25519.PublicKey
	// heldAt is that of its name's use, if it may write.
	heldAt *atomic.Int64
}

// Needs returns the refusal if the grant's role is less than role.
func (g *Grant) Needs(role Role) *api.Answer {
	if g.Role >= role {
		return nil
	}
	return api.Refusal(api.Cause_FORBIDDEN, fmt.Sprintf("this needs the role %v, and the token has the role %v", role, g.Role))
}

// NeedsWhole is Needs for what concerns the whole cluster, and so no narrow token.
func (g *Grant) NeedsWhole(role Role) *api.Answer {
	if g.Role >= role && g.IsNarrow() {
		return outOfScope("this is about the whole cluster, and needs a token that is not limited to prefixes or operations")
	}
	return g.Needs(role)
}

// Forbids returns the refusal if the grant does not allow a checked request. An admin may look up
// any id, to settle a dispute. No role may write or cancel under another name.
func (g *Grant) Forbids(request *api.Request) *api.Answer {
	switch body := request.Request.(type) {
	case *api.Request_Write:
		if !g.IsNarrow() {
			return g.ForbidsClient(body.Write.GetClient())
		}
		return g.ForbidsBrief(call.New(request, nil).Brief())
	case *api.Request_Cancel:
		return g.forbidsID(body.Cancel)
	case *api.Request_Outcome:
		if g.Role == Admin {
			return nil
		}
		return g.forbidsID(body.Outcome)
	case *api.Request_Record, *api.Request_History, *api.Request_Route:
		return g.ForbidsKey(request.Key())
	case *api.Request_Map, *api.Request_Ping:
		return nil
	}
	return api.Refusal(api.Cause_FORBIDDEN, "no role allows this kind of request")
}

// ForbidsBrief is Forbids for a write, or a read of a record. It allocates only to refuse.
func (g *Grant) ForbidsBrief(b *call.Brief) *api.Answer {
	if b.Kind != call.Read {
		if refusal := g.ForbidsClient(codec.ViewString(b.Client())); refusal != nil {
			return refusal
		}
	}
	if !g.IsNarrow() {
		return nil
	}
	key := codec.ViewString(b.Key())
	if refusal := g.ForbidsKey(key); refusal != nil {
		return refusal
	}
	// The operations on claims are the outbox's own, and api.Check bounds them.
	if extra := b.Kinds &^ g.Ops; g.Ops != 0 && extra != 0 && !api.IsClaim(key) {
		return outOfScope("the token allows only the operations %s, and not %s", strings.Join(g.Ops.Names(), ", "), strings.Join(extra.Names(), ", "))
	}
	var refusal *api.Answer
	b.EachOtherKey(func(key []byte) { refusal = cmp.Or(refusal, g.forbidsRecord(codec.ViewString(key))) })
	return refusal
}

// ForbidsClient returns the refusal if the holder may not write under a client's name.
func (g *Grant) ForbidsClient(client string) *api.Answer {
	if refusal := g.Needs(Write); refusal != nil {
		return refusal
	}
	if !g.owns(client) {
		return api.Refusal(api.Cause_FORBIDDEN,
			fmt.Sprintf("the token is for the clients %q and %q, not for %.128q", g.Name, g.Name+"/...", client))
	}
	return nil
}

func (g *Grant) owns(client string) bool {
	name, _, _ := strings.Cut(client, "/")
	return name == g.Name || slices.Contains(g.Formerly, name)
}

// forbidsID lets a name settle its own ids whatever their keys, if their fate suffices. They may be from the time of a wider token.
// The answer about a doubted write tells of its record.
func (g *Grant) forbidsID(id *api.WriteID) *api.Answer {
	if refusal := g.ForbidsClient(id.GetClient()); refusal != nil || id.GetFateSuffices() && id.Doubted == nil {
		return refusal
	}
	return g.ForbidsKey(id.GetKey())
}

// TellsOnlyFate reports whether the answer to a request that was allowed must show nothing of its record.
func (g *Grant) TellsOnlyFate(request *api.Request) bool {
	id := cmp.Or(request.GetCancel(), request.GetOutcome())
	return id != nil && g.ForbidsKey(id.Key) != nil
}

// HidesParts reports whether the answer to a request that was allowed must show no results of a write's parts.
// A look-up or a cancel does not name the parts' keys, so nothing shows that the token covers them.
func (g *Grant) HidesParts(request *api.Request) bool {
	return len(g.Prefixes) > 0 && cmp.Or(request.GetCancel(), request.GetOutcome()) != nil
}

// ForbidsKey returns the refusal if a key is out of the holder's reach. The claims of its own outboxes never are.
func (g *Grant) ForbidsKey(key string) *api.Answer {
	if identity, isClaim := strings.CutPrefix(key, api.ClaimPrefix); isClaim && g.owns(identity) {
		return nil
	}
	return g.forbidsRecord(key)
}

func (g *Grant) forbidsRecord(key string) *api.Answer {
	if g.covers(key) {
		return nil
	}
	return outOfScope("the token is for the keys that begin with %s, not for %.128q", g.quotedPrefixes(), key)
}

// ForbidsPrefix returns the refusal unless the holder may read all the keys that begin with prefix.
func (g *Grant) ForbidsPrefix(prefix string) *api.Answer {
	if g.covers(prefix) {
		return nil
	}
	return outOfScope("the token is for the keys that begin with %s: ask for a prefix that does too, not for %.128q", g.quotedPrefixes(), prefix)
}

// ForbidsConsumer keeps a narrow token from standing in the metrics for a consumer of changes that has stalled.
func (g *Grant) ForbidsConsumer(name string) *api.Answer {
	if name == "" || !g.IsNarrow() || g.owns(name) {
		return nil
	}
	return outOfScope("a narrow token may name its consumer (--consumer) only %q or %q, not %.128q", g.Name, g.Name+"/...", name)
}

// quotedPrefixes stays short, as a batch may have a thousand refusals.
func (g *Grant) quotedPrefixes() string {
	const shown = 3
	if more := len(g.Prefixes) - shown; more > 0 {
		return fmt.Sprintf("%.48q and %d more", g.Prefixes[:shown], more)
	}
	return fmt.Sprintf("%.48q", g.Prefixes)
}

func outOfScope(format string, args ...any) *api.Answer {
	refusal := api.Refusal(api.Cause_FORBIDDEN, fmt.Sprintf(format, args...))
	refusal.OutOfScope = true
	return refusal
}
