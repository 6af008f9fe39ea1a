package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func (f *fakeCluster) setHealth(how health) {
	f.with(func() {
		for _, n := range f.nodes {
			n.health = how
		}
	})
}

// fill issues as many writes as c may have in flight.
func fill(t *testing.T, c *Client) []*future {
	all := make([]*future, c.driver.config.MaxInFlight)
	for i := range all {
		all[i] = issue(t.Context(), c, keyOn(uint32(i%fakeShards)), fmt.Sprint(i))
	}
	return all
}

// outages end at every phase of a client's timers.
func outages(t *testing.T, test func(*testing.T, *fakeCluster, time.Duration)) {
	for outage := 5 * time.Second; outage < 15*time.Second; outage += 370 * time.Millisecond {
		onFake(t, func(t *testing.T, f *fakeCluster) { test(t, f, outage) })
	}
}

func TestEveryBackoffEndsSoonAfterAnOutage(t *testing.T) {
	outages(t, func(t *testing.T, f *fakeCluster, outage time.Duration) {
		c, began := f.dial(Config{Direct: true}), time.Now()
		f.refuse(api.Cause_NOT_SERVING, func(*fakeNode, *api.WriteRequest) bool { return time.Since(began) < outage })
		for _, w := range fill(t, c) {
			require.Less(t, w.applied(t).took, outage+1500*time.Millisecond)
		}
	})
}

func TestWritesThatWaitForAnOwnerGoOnAsSoonAsThereIsOne(t *testing.T) {
	outages(t, func(t *testing.T, f *fakeCluster, outage time.Duration) {
		c := f.dial(Config{Direct: true})
		f.setHealth(ownerless)
		all := fill(t, c)
		time.Sleep(outage)
		f.setHealth(healthy)
		for _, w := range all {
			require.Less(t, w.applied(t).took, outage+250*time.Millisecond)
		}
	})
}

func TestALongOutageCostsFewAttemptsAndDials(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		c := f.dial(config)
		f.setHealth(ownerless)
		all := fill(t, c)
		time.Sleep(20 * time.Second)
		require.LessOrEqual(t, f.count(writes), 6*len(all), "one each time that a node has kept them as long as it will")
		require.Less(t, f.count(dials), 10)
	})
}

func TestAnotherShardsAnswerDoesNotKeepAWriteAtANodeThatIsCutOff(t *testing.T) {
	for at := 1300 * time.Millisecond; at < 1600*time.Millisecond; at += 25 * time.Millisecond {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			c := f.dial(Config{})
			f.with(func() { f.nodes[0].cutFrom = f.nodes[1] })
			stuck := issue(t.Context(), c, keyOn(1), "a")
			time.Sleep(at)
			issue(t.Context(), c, keyOn(0), "b").applied(t)
			require.LessOrEqual(t, stuck.applied(t).took, 2*time.Second)
		})
	}
}

func TestAClusterThatIsStartingIsSparedHandshakes(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.with(func() {
			for range 6 {
				f.addNode()
			}
		})
		c := f.dial(Config{})
		for id := range f.nodes {
			f.fail(id, killed, time.Hour)
		}
		w := issue(t.Context(), c, key, "a")
		time.Sleep(5 * time.Second)

		before, serving := f.count(dials), time.Now().Add(3*time.Second)
		f.refuse(api.Cause_NOT_SERVING, func(*fakeNode, *api.WriteRequest) bool { return time.Now().Before(serving) })
		f.with(func() {
			for _, n := range f.nodes {
				n.health, n.handshake = healthy, 1800*time.Millisecond
			}
		})
		require.Less(t, w.applied(t).took, 8*time.Second+2*time.Second+100*time.Millisecond)
		require.Equal(t, 1, f.count(dials)-before)
	})
}

func TestANewConnectionThatSaysNothingIsLeftAsSoonAsAnOldOne(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{Direct: true})
		issue(t.Context(), c, keyOn(0), "a").applied(t)
		f.with(func() { f.nodes[1].handshake = time.Second })
		issue(t.Context(), c, keyOn(1), "dials its owner").applied(t)
		time.Sleep(time.Second / 2)
		f.fail(1, paused, 0)
		time.Sleep(time.Second)
		require.Less(t, issue(t.Context(), c, keyOn(1), "b").applied(t).took, time.Second)
	})
}

// slowReader stands for a process that is too busy to read its sockets.
type slowReader struct{ until time.Time }

func (slowReader) Request(Link, *api.Request) bool { return true }

func (s *slowReader) Response(Link, *api.Response) bool {
	time.Sleep(time.Until(s.until))
	return true
}

func TestAnswersThatLieUnreadAreNotBlamedOnTheNode(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		reader := &slowReader{}
		c := f.dial(Config{Tap: reader})
		reader.until = time.Now().Add(4 * time.Second)
		for _, w := range fill(t, c) {
			require.Equal(t, 1, w.applied(t).receipt.Attempts)
		}
		require.Equal(t, 1, f.count(dials))
	})
}

func TestABacklogWaitsUntilAClusterThatIsStartingKnowsTheTime(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		c := f.dial(config)
		for id := range f.nodes {
			f.fail(id, killed, time.Hour)
		}
		time.Sleep(time.Millisecond)
		all := fill(t, c)
		time.Sleep(5 * time.Second)
		serving := time.Now().Add(3 * time.Second)
		f.with(func() {
			f.answer = func(*fakeNode, *api.Request) *api.Response {
				if time.Now().Before(serving) {
					return refusal(api.Cause_NOT_SERVING)
				}
				return nil
			}
		})
		f.setHealth(healthy)
		for _, w := range all {
			require.Equal(t, 1, w.applied(t).receipt.Attempts)
			require.Less(t, w.took, 9500*time.Millisecond)
		}
	})
}
