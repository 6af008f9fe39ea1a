//go:build !linux

package node

import "os"

func isLastUse(*os.File) bool { return false }

func hasOtherNames(os.FileInfo) bool { return false }
