// Package uptime is a clock that counts through sleep, and is never set.
package uptime
