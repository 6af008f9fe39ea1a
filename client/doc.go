// Package client is the Go library for Waybill. It numbers, orders, pipelines
// and retries writes, so that each applies at most once and in issue order.
//
// A write ends in one of six ways, which [errors.Is] tells apart:
//
//	nil            applied, once
//	ErrNotApplied  never applied and never will: it may be issued again
//	ErrNotSent     never left this process: it may be issued again
//	ErrInvalid     malformed or not allowed: mend it
//	ErrUnknown     the caller stopped waiting: save [UnknownError.Write], and
//	               give it to [Client.Retry] or [Client.Cancel] in any process
//	ErrExpired     the cluster no longer knows: it is too old, or a forced recovery lost it
//
// The library retries until the context ends. It never gives a write a new id.
//
// Every [New] or [Dial] takes a new identity, so a restarted program needs no saved
// state to be safe. One that must finish its writes after a crash has [Client.SaveAndWriteAsync]
// and [Client.RetryAsync], or package outbox, which does the saving too.
// clients/conformance/rules/retries.md has the rules that the library follows.
package client
