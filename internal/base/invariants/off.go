//go:build !invariants

package invariants

// Enabled turns on checks that cost far too much for a release. It is set by `-tags invariants`,
// which is for tests, and for a search for the cause of damage: journal/holes.md.
const Enabled = false
