//go:build linux

package main

import (
	"log"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// maxOpen is how many requests the kernel may have with a server at once.
	maxOpen  = 4096
	page     = 4 << 10
	maxWrite = 1 << 20
)

// These are from linux/fuse.h.
const (
	minorVersion = 31

	opForget, opGetattr, opOpen, opRead, opWrite, opStatfs = 2, 3, 14, 15, 16, 17
	opInit, opInterrupt, opBatchForget, opFallocate        = 26, 36, 42, 43
)

// A server answers FUSE's requests for one file. The library's own has a goroutine for each request,
// which made this disk the limit of the runs that it is for: journal/cold-costs.md.
//
// The loop device has one worker, which passes nothing on while it waits for a flush or a discard.
// No real disk stops reading for those, so both return at once, and a sync pays for its writes instead.
type server struct {
	device, data int
	size         int64
	delay        time.Duration
	late         chan *reply
	holes        *holes
}

type request [maxWrite + page]byte

func as[T any](r *request) *T { return (*T)(unsafe.Pointer(r)) }

type reply struct {
	due time.Time
	fuse.OutHeader
	// bytes begin with room for the header.
	bytes []byte
}

const headerSize = int(unsafe.Sizeof(fuse.OutHeader{}))

var (
	requests = sync.Pool{New: func() any { return new(request) }}
	replies  = sync.Pool{New: func() any { return &reply{bytes: make([]byte, headerSize)} }}
)

func bytesOf[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }

func put[T any](out *reply, v T) { out.bytes = append(out.bytes, bytesOf(&v)...) }

func (out *reply) failIf(err error) {
	if err != nil {
		out.Status, out.bytes = -int32(fuse.ToStatus(err)), out.bytes[:headerSize]
	}
}

func (s *server) start() {
	s.holes = newHoles(s.data)
	go s.receive()
	go s.release()
}

// receive ends when the file is unmounted.
func (s *server) receive() {
	for in := requests.Get().(*request); ; {
		if _, err := syscall.Read(s.device, in[:]); err == syscall.EINTR {
			continue
		} else if err != nil {
			return
		}
		header, out := as[fuse.InHeader](in), replies.Get().(*reply)
		*out = reply{time.Now().Add(s.delay), fuse.OutHeader{Unique: header.Unique}, out.bytes[:headerSize]}
		switch header.Opcode {
		case opForget, opBatchForget, opInterrupt:
		case opRead:
			s.read(as[fuse.ReadIn](in), out)
		case opWrite:
			// The host may hold a write back, and reads must not wait for that.
			go s.write(in, out)
			in = requests.Get().(*request)
		default:
			s.answer(in, out)
		}
	}
}

func (s *server) read(in *fuse.ReadIn, out *reply) {
	s.holes.await(int64(in.Offset), int64(in.Size))
	room := slices.Grow(out.bytes, int(in.Size))
	n, err := syscall.Pread(s.data, room[headerSize:headerSize+int(in.Size)], int64(in.Offset))
	out.bytes = room[:headerSize+max(n, 0)]
	out.failIf(err)
	s.late <- out
}

func (s *server) write(r *request, out *reply) {
	defer requests.Put(r)
	in := as[fuse.WriteIn](r)
	s.holes.await(int64(in.Offset), int64(in.Size))
	n, err := syscall.Pwrite(s.data, r[unsafe.Sizeof(*in):][:in.Size], int64(in.Offset))
	put(out, fuse.WriteOut{Size: uint32(n)})
	out.failIf(err)
	s.late <- out
}

// answer is for all that is not delayed.
func (s *server) answer(in *request, out *reply) {
	switch as[fuse.InHeader](in).Opcode {
	case opInit:
		put(out, fuse.InitOut{
			Major: 7, Minor: minorVersion, Flags: fuse.CAP_ASYNC_READ | fuse.CAP_ASYNC_DIO | fuse.CAP_BIG_WRITES | fuse.CAP_MAX_PAGES,
			MaxBackground: maxOpen, CongestionThreshold: maxOpen, MaxWrite: maxWrite, MaxPages: maxWrite / page,
		})
	case opGetattr:
		put(out, fuse.AttrOut{AttrValid: 1 << 30, Attr: fuse.Attr{Ino: 1, Nlink: 1, Mode: syscall.S_IFREG | 0o600, Size: uint64(s.size)}})
	case opOpen:
		put(out, fuse.OpenOut{})
	case opStatfs:
		put(out, fuse.StatfsOut{Bsize: page})
	case opFallocate:
		hole := as[fuse.FallocateIn](in)
		s.holes.punch(hole.Mode, int64(hole.Offset), int64(hole.Length))
	default:
		// The kernel then asks for no more flushes. The data does not outlive this process.
		out.failIf(syscall.ENOSYS)
	}
	s.send(out)
}

// release lets the replies go as they fall due. Go's own timers may be a whole millisecond late.
func (s *server) release() {
	for out := range s.late {
		for wait := time.Until(out.due); wait > 0; wait = time.Until(out.due) {
			span := syscall.NsecToTimespec(wait.Nanoseconds())
			_ = syscall.Nanosleep(&span, nil) // If a signal cuts it short, the loop goes on.
		}
		s.send(out)
	}
}

func (s *server) send(out *reply) {
	defer replies.Put(out)
	out.Length = uint32(len(out.bytes))
	copy(out.bytes, bytesOf(&out.OutHeader))
	if _, err := syscall.Write(s.device, out.bytes); err != nil && err != syscall.ENOENT {
		log.Println("slow-disk: the kernel refused a reply:", err)
	}
}
