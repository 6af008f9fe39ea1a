package sink

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// hasChanges reports whether a reader of the topic would get any of a share's.
// Such a reader waits at each open transaction, so it is tried only if the topic has some at all.
func (k *kafka) hasChanges(ctx context.Context, of Share) (bool, error) {
	if found, err := k.search(ctx, of, kgo.ReadUncommitted()); !found {
		return false, err
	}
	return k.search(ctx, of, kgo.ReadCommitted())
}

// search may have to read all of the topic, so only its steps have a time limit.
func (k *kafka) search(ctx context.Context, of Share, level kgo.IsolationLevel) (bool, error) {
	unread, err := k.ends(ctx)
	if err != nil {
		return false, err
	}
	reader, err := k.reader(k.topic, level, kgo.KeepControlRecords()) // Nothing else shows the end of an aborted transaction.
	if err != nil {
		return false, err
	}
	defer reader.Close()
	for len(unread) > 0 {
		step, cancel := context.WithTimeout(ctx, k.pageTime)
		fetches := reader.PollFetches(step)
		cancel()
		if err := fetches.Err(); err != nil {
			return false, fmt.Errorf("looking for earlier changes in %s: %w", k.topic, err)
		}
		for record := range fetches.RecordsAll() {
			if isChange(record, of) {
				return true, nil
			}
			if record.Offset+1 >= unread[record.Partition].Offset {
				delete(unread, record.Partition)
				reader.PauseFetchPartitions(map[string][]int32{k.topic: {record.Partition}})
			}
		}
	}
	return false, nil
}

// ends returns those of the topic's partitions that are not empty.
func (k *kafka) ends(ctx context.Context) (map[int32]kadm.ListedOffset, error) {
	ctx, cancel := context.WithTimeout(ctx, k.pageTime)
	defer cancel()
	admin := kadm.NewClient(k.client)
	ends, err := admin.ListEndOffsets(ctx, k.topic)
	if err = cmp.Or(err, ends.Error()); err != nil {
		return nil, err
	}
	starts, err := admin.ListStartOffsets(ctx, k.topic)
	maps.DeleteFunc(ends[k.topic], func(partition int32, end kadm.ListedOffset) bool {
		return starts[k.topic][partition].Offset >= end.Offset
	})
	return ends[k.topic], cmp.Or(err, starts.Error())
}

func isChange(record *kgo.Record, of Share) bool {
	if len(record.Headers) == 0 || record.Headers[0].Key != lineageHeader || !strings.HasPrefix(string(record.Key), of.Prefix) {
		return false
	}
	var change struct{ Shard uint32 }
	return json.Unmarshal(record.Value, &change) != nil || change.Shard%of.Parts == of.Part%of.Parts
}
