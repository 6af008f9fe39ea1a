package owner

import "testing"

// LimitTrails lowers mostTrails for one test.
func LimitTrails(t *testing.T, most int) {
	usual := mostTrails
	mostTrails = most
	t.Cleanup(func() { mostTrails = usual })
}
