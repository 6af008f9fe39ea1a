package node

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShortWorkIsDoneAloneAndInOrder(t *testing.T) {
	c := newWorkers(3)
	defer c.close()
	var order []int
	c.run(4, time.Hour, func(i int) { order = append(order, i) })
	require.Equal(t, []int{0, 1, 2, 3}, order)
	c.run(0, time.Hour, func(int) { t.Error("there is no item") })
}

// Two items that wait for each other end only if a worker comes.
func TestLongWorkGetsHelpAtOnceAndInTheNextRun(t *testing.T) {
	c := newWorkers(1)
	defer c.close()
	const share = time.Millisecond
	meeting := make(chan struct{})
	meet := func(int) {
		select {
		case meeting <- struct{}{}:
		case <-meeting:
		}
	}
	c.run(3, share, func(i int) {
		if i == 0 {
			time.Sleep(share)
		} else {
			meet(i)
		}
	})
	c.run(2, share, meet)
}

func TestEachItemIsDoneOnce(t *testing.T) {
	c := newWorkers(3)
	defer c.close()
	var times [8]int
	for range 1000 {
		c.run(len(times), time.Nanosecond, func(i int) { times[i]++ })
	}
	for _, count := range times {
		require.Equal(t, 1000, count)
	}
}

func TestAllWorkersThatAreCalledTogetherCome(t *testing.T) {
	const items = 4
	c := newWorkers(items - 1)
	defer c.close()
	c.last = time.Hour
	var meeting sync.WaitGroup
	meeting.Add(items)
	c.run(items, time.Millisecond, func(int) {
		meeting.Done()
		meeting.Wait()
	})
}
