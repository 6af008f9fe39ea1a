//go:build ignore

// A disk image with bad sectors, served over FUSE, for a loop device to sit on.
//
//	bad-sector-disk IMAGE MOUNTPOINT BADFILE
//
// MOUNTPOINT is a plain file. BADFILE, once it exists, holds the offset of one 4 KiB block. Reading that
// block fails with EIO until something is written to it, as on a real disk, which then remaps the sector.
package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
)

var le = binary.LittleEndian

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	image, err := os.OpenFile(os.Args[1], os.O_RDWR, 0)
	check(err)
	info, err := image.Stat()
	check(err)
	fuse, err := syscall.Open("/dev/fuse", syscall.O_RDWR, 0)
	check(err)
	check(syscall.Mount("disk", os.Args[2], "fuse", 0, fmt.Sprintf("fd=%d,rootmode=100600,user_id=0,group_id=0", fuse)))

	hits := func(offset, size int64) bool {
		text, _ := os.ReadFile(os.Args[3])
		bad, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
		return err == nil && offset < bad+4096 && bad < offset+size
	}
	const opGetattr, opOpen, opRead, opWrite, opRelease, opFsync, opFlush, opInit = 3, 14, 15, 16, 18, 20, 25, 26
	request, reply := make([]byte, 1<<20), make([]byte, 1<<20)
	for {
		n, err := syscall.Read(fuse, request)
		if err == syscall.EINTR || err == syscall.ENOENT {
			continue
		} else if err != nil {
			return // It was unmounted.
		}
		in, out, size, errno := request[40:n], reply[16:], 0, syscall.Errno(0)
		clear(out[:128])
		switch le.Uint32(request[4:]) {
		case opInit:
			le.PutUint32(out, 7)
			le.PutUint32(out[4:], 31)
			le.PutUint32(out[20:], 128<<10)
			size = 64
		case opGetattr:
			le.PutUint64(out, 3600)
			le.PutUint64(out[16:], 1)
			le.PutUint64(out[24:], uint64(info.Size()))
			le.PutUint32(out[76:], 0o100600)
			le.PutUint32(out[80:], 1)
			size = 104
		case opOpen:
			le.PutUint32(out[8:], 1) // No cache.
			size = 16
		case opRead:
			offset, length := int64(le.Uint64(in[8:])), int64(le.Uint32(in[16:]))
			if hits(offset, length) {
				errno = syscall.EIO
			} else {
				size, _ = image.ReadAt(out[:length], offset)
			}
		case opWrite:
			offset, data := int64(le.Uint64(in[8:])), in[40:]
			if hits(offset, int64(len(data))) {
				_ = os.Remove(os.Args[3])
			}
			_, err := image.WriteAt(data, offset)
			check(err)
			le.PutUint32(out, uint32(len(data)))
			size = 8
		case opRelease, opFsync, opFlush:
		default:
			errno = syscall.ENOSYS
		}
		le.PutUint32(reply, uint32(16+size))
		le.PutUint32(reply[4:], uint32(-int32(errno)))
		copy(reply[8:16], request[8:16])
		_, _ = syscall.Write(fuse, reply[:16+size])
	}
}
