package fair

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/model/call"
)

// Memory counts bytes that are held for as long as their clients like: requests that are
// still arriving, and answers that are not yet read. Its user decides when it is too full, and then asks [Share.Claim].
type Memory struct {
	// Limit is what the names share. It must not change once there are any.
	Limit int64

	used atomic.Int64
	// holders counts the names that hold more than a trifle.
	holders atomic.Int64

	mu       sync.Mutex
	bySender map[call.Sender]*Share
	// loans has those that can be recalled. Recalled is the size of those that have been, and are not back yet.
	loans    map[*Loan]struct{}
	recalled int64
}

// A trifle is too few bytes to be worth a recall.
const trifle = 4 << 10

// Used returns the bytes that all shares hold.
func (m *Memory) Used() int64 { return m.used.Load() }

// A Share counts one name's part of a Memory.
type Share struct {
	memory *Memory
	sender call.Sender
	held   atomic.Int64

	// The memory's lock guards these.
	users    int
	recalled int64
}

// Open returns a sender's share, until Close. Without tokens each caller gets its own, which neither claims nor gives way.
func (m *Memory) Open(sender call.Sender) *Share {
	if sender == 0 {
		return &Share{memory: m}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.bySender == nil {
		m.bySender, m.loans = map[call.Sender]*Share{}, map[*Loan]struct{}{}
	}
	s := m.bySender[sender]
	if s == nil {
		s = &Share{memory: m, sender: sender}
		m.bySender[sender] = s
	}
	s.users++
	return s
}

// Close undoes one Open.
func (s *Share) Close() {
	s.memory.mu.Lock()
	defer s.memory.mu.Unlock()
	if s.users--; s.users == 0 {
		delete(s.memory.bySender, s.sender)
	}
}

// Held returns the share's bytes.
func (s *Share) Held() int64 { return s.held.Load() }

// Add counts bytes that can't be recalled, or fewer if they are negative.
func (s *Share) Add(bytes int64) {
	s.memory.used.Add(bytes)
	switch held := s.held.Add(bytes); {
	case s.sender == 0:
	case held > trifle && held-bytes <= trifle:
		s.memory.holders.Add(1)
	case held <= trifle && held-bytes > trifle:
		s.memory.holders.Add(-1)
	}
}

// Due returns how many more bytes the name may claim. In all that is three quarters
// of an equal part, so two names do not take the same memory from each other in turn.
func (s *Share) Due() int64 {
	if s.sender == 0 {
		return -1
	}
	return s.equalPart()*3/4 - s.Held()
}

func (s *Share) equalPart() int64 {
	names := s.memory.holders.Load()
	if s.Held() <= trifle {
		names++
	}
	return s.memory.Limit / max(names, 1)
}

// Claim reports whether the name may have so many more bytes, however full the memory is. If they are its due,
// requests are recalled from the names that hold more than an equal part. Until those have ended, the limit is passed by up to a seventh.
func (s *Share) Claim(bytes int64) bool {
	if bytes > s.Due() {
		return false
	}
	m := s.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.Used()+bytes-m.recalled > m.Limit {
		l := m.largestAbove(s.equalPart())
		if l == nil {
			return false
		}
		delete(m.loans, l)
		l.isRecalled = true
		l.countRecalled(l.size)
		l.recall()
	}
	return m.Used()+bytes <= m.Limit+m.Limit/7
}

// largestAbove returns the largest loan of the name that holds most, if that is over part.
func (m *Memory) largestAbove(part int64) (largest *Loan) {
	for l := range m.loans {
		if keeps := l.share.Held() - l.share.recalled; keeps > part || largest != nil && l.share == largest.share && l.size > largest.size {
			largest, part = l, keeps
		}
	}
	return largest
}

// A Loan is what one request holds of a share. Only one goroutine at a time may use it.
type Loan struct {
	share  *Share
	recall func()
	// If it can be recalled, these change under the memory's lock.
	size       int64
	isRecalled bool
}

// Lend returns an empty loan to the request of ctx.
func (s *Share) Lend(ctx context.Context) *Loan {
	return &Loan{share: s, recall: requestOf(ctx).recall}
}

// Size returns the loan's bytes.
func (l *Loan) Size() int64 { return l.size }

// Resize counts the loan as so many bytes, whether or not there is room. The last must be to 0.
func (l *Loan) Resize(size int64) {
	if m := l.share.memory; l.recall != nil && l.share.sender != 0 && (size > trifle || l.size > trifle) {
		m.mu.Lock()
		defer m.mu.Unlock()
		switch {
		case l.isRecalled:
			l.countRecalled(unlessTrifle(size) - unlessTrifle(l.size))
		case size > trifle:
			m.loans[l] = struct{}{}
		default:
			delete(m.loans, l)
		}
	}
	l.share.Add(size - l.size)
	l.size = size
}

func unlessTrifle(size int64) int64 {
	if size <= trifle {
		return 0
	}
	return size
}

func (l *Loan) countRecalled(bytes int64) {
	l.share.recalled += bytes
	l.share.memory.recalled += bytes
}
