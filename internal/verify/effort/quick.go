//go:build !thorough

package effort

// Thorough is set by the build tag of that name.
const Thorough = false
