//go:build !linux

package node

import "os"

func isLastUse(*os.File) bool { return false }
