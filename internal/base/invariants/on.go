//go:build invariants

package invariants

// Enabled is described in off.go.
const Enabled = true
