// Package api is what clients and nodes agree on: the messages, their limits,
// and which shard a key belongs to.
package api

//go:generate buf generate
