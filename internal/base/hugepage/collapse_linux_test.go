package hugepage

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func mustCollapser(t *testing.T) *collapser {
	if !givenOnRequest() {
		t.Skip("this system does not give huge pages on request")
	}
	c, err := newCollapser()
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(c.close)
	if _, err := c.pages.mostlySmall(); err != nil {
		t.Skip(err)
	}
	if !c.collapse(nil) {
		t.Skip("this system has no huge pages to spare")
	}
	return c
}

func calm() bool { return false }

func sweep(t *testing.T, c *collapser) {
	due, err := c.due()
	require.NoError(t, err)
	c.sweep(t.Context(), due, calm)
}

// places returns fresh memory for so many huge pages.
func places(t *testing.T, count int) [][]byte {
	memory, err := unix.Mmap(-1, 0, (count+1)*hugeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	return slices.Collect(slices.Chunk(memory[hugeSize-addressOf(memory)%hugeSize:][:count*hugeSize], hugeSize))
}

func TestOnlyMemoryInUseIsCollapsed(t *testing.T) {
	c, memory := mustCollapser(t), places(t, 3)
	for place, step := range []int{smallSize, 2 * smallSize, 4 * smallSize} {
		for at := 0; at < hugeSize; at += step {
			memory[place][at] = 1
		}
	}
	sweep(t, c)
	for place, want := range []bool{true, true, false} {
		require.Equal(t, want, c.pages.isHuge(addressOf(memory[place])), place)
	}

	// Memory that was given back must not cost its next user a huge page.
	require.NoError(t, unix.Madvise(memory[0], unix.MADV_DONTNEED))
	memory[0][0] = 1
	require.False(t, c.pages.isHuge(addressOf(memory[0])))
}

func TestAHugePageThatWasSplitIsLeftAloneForAWhile(t *testing.T) {
	c, memory := mustCollapser(t), places(t, 1)[0]
	isDueOnceUsed := func() bool {
		require.NoError(t, unix.Madvise(memory, unix.MADV_DONTNEED))
		for at := 0; at < hugeSize; at += smallSize {
			memory[at] = 1
		}
		clear(c.tried)
		due, err := c.due()
		require.NoError(t, err)
		return slices.Contains(due, addressOf(memory))
	}
	require.True(t, isDueOnceUsed())
	if !c.collapse([]uintptr{addressOf(memory)}) {
		t.Skip("this system has no huge pages to spare")
	}
	require.False(t, isDueOnceUsed())
	c.lately[addressOf(memory)] = time.Now().Add(-againAfter)
	require.True(t, isDueOnceUsed())
}

func TestCollapseLosesNoWrite(t *testing.T) {
	c, memory := mustCollapser(t), places(t, 8)
	count := func() {
		for _, place := range memory {
			for at := 0; at < hugeSize; at += smallSize {
				place[at]++
			}
		}
	}
	count()
	var swept atomic.Bool
	passes := make(chan byte)
	go func() {
		done := byte(1)
		for ; !swept.Load(); done++ {
			count()
			runtime.GC()
		}
		passes <- done
	}()
	sweep(t, c)
	swept.Store(true)
	want := <-passes
	for _, place := range memory {
		for at := 0; at < hugeSize; at += smallSize {
			require.Equal(t, want, place[at])
		}
	}
}

// ReserveHeap rests on how Go manages its heap, which a new version may change.
func TestAGrowingHeapFindsHugePages(t *testing.T) {
	c := mustCollapser(t)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	heap := ReserveHeap(2 * pieceSize)
	require.Empty(t, heap.ahead())

	first := make([]byte, 4*hugeSize)
	c.sweep(t.Context(), heap.ahead(), calm)
	second := make([]byte, 12*hugeSize)
	require.True(t, c.pages.isHuge(addressOf(second[len(second)/2:])&^(hugeSize-1)))
	runtime.KeepAlive(first)
}

func TestAHeapThatIsExpectedToGrowGetsItsPagesAtOnce(t *testing.T) {
	mustCollapser(t)
	heap := ReserveHeap(2 * pieceSize)
	heap.Expect(heap.size + pieceSize)
	require.Len(t, heap.ahead(), pieceSize/hugeSize)
	require.Empty(t, heap.ahead())
}
