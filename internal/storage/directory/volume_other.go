//go:build !linux

package directory

// volumesOf knows of no serials here.
func volumesOf(string) []string { return nil }
