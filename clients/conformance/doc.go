// Package conformance holds a client library, in any language, to the rules of exactly-once.
// Its tests drive the library against a real cluster, through a network that loses, copies
// and delays messages. README.md says how to run them on another library.
package conformance
