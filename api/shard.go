package api

import "github.com/cespare/xxhash/v2"

// ShardOf returns the shard of key in a cluster with the given number of shards.
func ShardOf(key string, shards int) uint32 { return ShardOfHash(HashOf(key), shards) }

// HashOf returns the hash that decides a key's shard.
func HashOf(key string) uint64 { return xxhash.Sum64String(key) }

// ShardOfHash is ShardOf for a key that has been hashed.
func ShardOfHash(hash uint64, shards int) uint32 { return uint32(hash % uint64(shards)) }

// Shard returns the shard that r is for. If r names one itself, that may not exist.
func (r *Request) Shard(shards int) uint32 {
	switch body := r.Request.(type) {
	case *Request_Delivery:
		return body.Delivery.GetTarget()
	case *Request_Refused:
		return body.Refused.GetShard()
	case *Request_Import:
		return body.Import.GetShard()
	}
	return ShardOf(r.Key(), shards)
}

// Key returns the key that r is about, or "" if it is about none.
func (r *Request) Key() string {
	switch body := r.Request.(type) {
	case *Request_Write:
		return body.Write.GetKey()
	case *Request_Cancel:
		return body.Cancel.GetKey()
	case *Request_Outcome:
		return body.Outcome.GetKey()
	case *Request_Record:
		return body.Record.GetKey()
	case *Request_History:
		return body.History.GetKey()
	case *Request_Route:
		return body.Route.GetKey()
	}
	return ""
}

// ShardHeader names the key's shard in an answer over HTTP/1.1, also if that shard has no owner.
const ShardHeader = "Waybill-Shard"

// WindowHeader gives the window in whole seconds, in an answer over HTTP/1.1. It tells a client how far clocks may have leapt.
const WindowHeader = "Waybill-Window"

// RequestHeader has any text that a client gives a request over HTTP/1.1. The answer repeats it, and so shows which request it is for.
const RequestHeader = "Waybill-Request"

// CrowdedHeader comes with OVERLOADED if the token has no connection to the node left. The node also hangs up, but a gateway hides that.
const CrowdedHeader = "Waybill-Crowded"
