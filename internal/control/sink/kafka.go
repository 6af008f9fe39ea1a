package sink

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/parcelwise/waybill/api"
)

// maxMessageSize fits the largest change, even if JSON escapes every byte of it.
const maxMessageSize = 2 << 20

// lineageHeader is the first header of each change, and so tells it from a message of some other program.
const lineageHeader = "lineage"

// kafka sends a page's changes and its cursor in one transaction. The cursor goes to a compacted topic of its own.
// A share has one transactional id, so a consumer that starts fences off any other, and only then reads the cursor.
type kafka struct {
	client         *kgo.Client
	options        []kgo.Opt
	pageTime       time.Duration
	topic, cursors string
	share          Share
	cursor         string
	// isNew is set if this start has made the topic, of which some brokers may not know yet.
	isNew bool
}

// A cursorKey is that of a message in the topic of cursors. A consumer claims its share there at each start.
// A claim only tells later ones whom to fence off. It takes a cursor to keep them out.
type cursorKey struct {
	Share
	Claim bool `json:"claim,omitempty"`
}

func (k *kafka) note(of cursorKey, value []byte) *kgo.Record {
	key, _ := json.Marshal(of) // It is a plain struct.
	return &kgo.Record{Topic: k.cursors, Key: key, Value: value}
}

// producer returns a client whose first transaction fences off the share's consumer.
func (k *kafka) producer(share Share) (*kgo.Client, error) {
	id := fmt.Sprintf("waybill/%s/%d/%d/%s", k.topic, share.Part, share.Parts, share.Prefix)
	return kgo.NewClient(append(k.options, kgo.TransactionalID(id), kgo.TransactionTimeout(k.pageTime), kgo.ProducerBatchMaxBytes(maxMessageSize),
		kgo.RetryTimeoutFn(k.retryTime))...)
}

// retryTime lets no commit be sent twice. Before Kafka 4.0 a commit names only its producer's epoch, so a late copy would end the next transaction halfway.
// After a failure the sink is opened again, under a new epoch.
func (k *kafka) retryTime(request int16) time.Duration {
	if kmsg.Key(request) == kmsg.EndTxn {
		return time.Nanosecond // 0 is for ever.
	}
	return k.pageTime / 2
}

func openKafka(ctx context.Context, address string, share Share, pageTime time.Duration) (_ Sink, err error) {
	topic, options, err := parseKafka(address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnfit, err)
	}
	k := &kafka{options: options, pageTime: pageTime, topic: topic, cursors: topic + "-cursors", share: share}
	if k.client, err = k.producer(share); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnfit, err)
	}
	err = errors.Join(k.prepareTopic(ctx, k.topic), k.prepareTopic(ctx, k.cursors))
	if err == nil {
		err = markUnfinished(k.findCursor(ctx))
	} else if errors.As(err, new(*kerr.Error)) {
		err = markUnfinished(err) // A broker may not know yet of a topic that another consumer has just made.
	}
	if err != nil {
		k.Close()
		return nil, err
	}
	return k, nil
}

// markUnfinished is for an error that came after the brokers had answered. It leaves their refusals as they are.
func markUnfinished(err error) error {
	if refusal, is := errors.AsType[*kerr.Error](err); err == nil || errors.Is(err, ErrUnfit) || is && !refusal.Retriable {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnfinished, err)
}

// Package url takes no list of hosts.
var kafkaURL = regexp.MustCompile(`^kafka://([^/?]*@)?([^/?]+)(.*)$`)

func parseKafka(address string) (topic string, options []kgo.Opt, _ error) {
	// The URL may have a password, so no error quotes it.
	errForm := errors.New("its URL must be kafka://[USER:PASSWORD@]HOST:PORT[,HOST:PORT][/TOPIC][?tls=true&sasl=plain|scram-sha-256|scram-sha-512]")
	parts := kafkaURL.FindStringSubmatch(address)
	if parts == nil {
		return "", nil, errForm
	}
	u, err := url.Parse("kafka://" + parts[1] + "brokers" + parts[3])
	if err != nil {
		return "", nil, errForm
	}
	// franz-go otherwise takes one new connection that is cut for a wrong setting of TLS or SASL.
	options = []kgo.Opt{kgo.SeedBrokers(strings.Split(parts[2], ",")...), kgo.ClientID("waybill"), kgo.AlwaysRetryEOF()}
	user, query := u.User.Username(), u.Query()
	password, _ := u.User.Password()
	for name := range query {
		switch name + "=" + query.Get(name) {
		case "tls=true":
			options = append(options, kgo.DialTLS())
		case "sasl=plain":
			options = append(options, kgo.SASL(plain.Auth{User: user, Pass: password}.AsMechanism()))
		case "sasl=scram-sha-256":
			options = append(options, kgo.SASL(scram.Auth{User: user, Pass: password}.AsSha256Mechanism()))
		case "sasl=scram-sha-512":
			options = append(options, kgo.SASL(scram.Auth{User: user, Pass: password}.AsSha512Mechanism()))
		default:
			return "", nil, errForm
		}
	}
	if query.Has("sasl") != (user != "") {
		return "", nil, errForm
	}
	return cmp.Or(strings.TrimPrefix(u.Path, "/"), "waybill-changes"), options[:len(options):len(options)], nil
}

// prepareTopic makes a topic that is missing, and checks one that is not.
func (k *kafka) prepareTopic(ctx context.Context, topic string) error {
	ctx, cancel := context.WithTimeout(ctx, k.pageTime)
	defer cancel()
	admin := kadm.NewClient(k.client)
	topics, err := admin.ListTopics(ctx, topic)
	if err != nil {
		return err
	}
	if errors.Is(topics[topic].Err, kerr.UnknownTopicOrPartition) {
		if err := k.createTopic(ctx, admin, topic); !errors.Is(err, kerr.TopicAlreadyExists) {
			k.isNew = k.isNew || topic == k.topic
			return err
		}
		if topics, err = admin.ListTopics(ctx, topic); err != nil {
			return err
		}
	}
	described, err := admin.DescribeTopicConfigs(ctx, topic)
	if errors.Is(err, kerr.TopicAuthorizationFailed) {
		return fmt.Errorf("%w: give this user the right DescribeConfigs on %s: %w", ErrUnfit, topic, err)
	} else if err != nil {
		return err
	}
	found, err := described.On(topic, nil)
	if err = cmp.Or(err, found.Err, topics[topic].Err); err != nil {
		return fmt.Errorf("the settings of %s: %w", topic, err)
	}
	settings := map[string]string{}
	for _, setting := range found.Configs {
		settings[setting.Key] = setting.MaybeValue()
	}
	if size, _ := strconv.Atoi(settings["max.message.bytes"]); size < maxMessageSize {
		return fmt.Errorf("%w: set max.message.bytes of %s to %d or more, as one change can be that large", ErrUnfit, topic, maxMessageSize)
	}
	if topic == k.topic && strings.Contains(settings["cleanup.policy"], "compact") {
		return fmt.Errorf("%w: set cleanup.policy of %s to delete, as compaction drops all but the last change of each key", ErrUnfit, topic)
	}
	if topic == k.cursors && (settings["cleanup.policy"] != "compact" || len(topics[topic].Partitions) > 1) {
		return fmt.Errorf("%w: %s must have one partition, and the cleanup.policy compact", ErrUnfit, topic)
	}
	brokers, err := admin.ListBrokers(ctx)
	if err != nil {
		return err
	}
	// A lone leader may otherwise acknowledge a page. If it then lost its disk, the changes would be gone while their cursor lived on at another broker.
	replicas := topics[topic].Partitions.NumReplicas()
	if inSync, _ := strconv.Atoi(settings[inSyncSetting]); max(len(brokers), replicas) > 1 && (inSync < leastInSync || replicas == 1) {
		return fmt.Errorf("%w: give %s at least %d replicas, and set its %s to that, as the loss of one broker could otherwise lose changes", ErrUnfit, topic, leastInSync, inSyncSetting)
	}
	return nil
}

const inSyncSetting, leastInSync = "min.insync.replicas", 2

// createTopic asks for three replicas or the brokers' higher default, and for fewer only if that is refused.
// The list of brokers would not do, as it lacks any that are restarting.
func (k *kafka) createTopic(ctx context.Context, admin *kadm.Client, topic string) error {
	const brokersChoice = -1
	partitions := int32(brokersChoice)
	settings := map[string]*string{"max.message.bytes": new(strconv.Itoa(maxMessageSize)), "cleanup.policy": new("delete")}
	if topic == k.cursors {
		// Each start reads all that is not compacted yet, which a segment is only once it is full.
		// Some hosted services allow no smaller segment than this.
		partitions, settings["cleanup.policy"], settings["segment.bytes"] = 1, new("compact"), new(strconv.Itoa(50<<20))
	}
	// A service that refuses its own defaults tells nothing of them.
	trial, err := admin.ValidateCreateTopics(ctx, partitions, brokersChoice, settings, topic)
	if err != nil {
		return err
	}
	defaults := trial[topic]
	setting := defaults.Configs[inSyncSetting]
	inSync, _ := strconv.Atoi(setting.MaybeValue())
	for replicas := max(3, defaults.ReplicationFactor); ; replicas-- {
		settings[inSyncSetting] = new(strconv.Itoa(min(max(inSync, leastInSync), int(replicas))))
		created, err := admin.CreateTopic(ctx, partitions, replicas, settings, topic)
		if err == nil {
			return nil
		} else if replicas == 1 || !errors.Is(err, kerr.InvalidReplicationFactor) {
			return fmt.Errorf("creating the topic %s: %w %s", topic, err, created.ErrMessage)
		}
	}
}

// findCursor leaves a share without one to begin only once no other that overlaps it has a cursor, or can still commit one, and only if the topic has none of its changes.
func (k *kafka) findCursor(ctx context.Context) error {
	for searched, found := (Share{}), false; ; {
		values, err := k.claim(ctx)
		if k.cursor = values[cursorKey{Share: k.share}]; err != nil || k.cursor != "" {
			return err
		}
		var rivals []Share
		sought := NewShare("", 1, 1) // With no cursor at all, any change shows that some are lost.
		for key, value := range values {
			if value != "" && !key.Claim {
				sought = k.share
			}
			switch {
			case value == "" || key.Share == k.share || !key.overlaps(k.share):
			case key.Claim:
				rivals = append(rivals, key.Share)
			default:
				return errors.Join(k.share.refuse(key.Share), transact(ctx, k.client, nil, k.note(cursorKey{k.share, true}, nil)))
			}
		}
		switch {
		case len(rivals) > 0:
			for _, rival := range rivals {
				if err := k.evict(ctx, rival); err != nil {
					return err
				}
			}
		case k.isNew:
			return nil
		case searched != sought:
			// Meanwhile another consumer may fence this one off, or commit its first page. So a new claim follows, whatever is found.
			if found, err = k.hasChanges(ctx, sought); err != nil {
				return err
			}
			fresh, err := k.producer(k.share) // One that was fenced off stays so.
			if err != nil {
				return err
			}
			k.client.Close()
			k.client, searched = fresh, sought
		case found:
			return k.share.refuseOrphans(k.topic, k.cursors)
		default:
			return nil
		}
	}
}

// reader returns a client that reads a topic from its start.
func (k *kafka) reader(topic string, level kgo.IsolationLevel, more ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(append(slices.Concat(k.options, more), kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(level))...)
}

// evict withdraws another share's claim, under that share's id.
func (k *kafka) evict(ctx context.Context, rival Share) error {
	ctx, cancel := context.WithTimeout(ctx, k.pageTime)
	defer cancel()
	client, err := k.producer(rival)
	if err != nil {
		return err
	}
	defer client.Close()
	return transact(ctx, client, nil, k.note(cursorKey{rival, true}, nil))
}

// claim commits one, and reads all that was committed before that.
func (k *kafka) claim(ctx context.Context) (map[cursorKey]string, error) {
	ctx, cancel := context.WithTimeout(ctx, k.pageTime)
	defer cancel()
	claim := k.note(cursorKey{k.share, true}, []byte("claimed"))
	if err := transact(ctx, k.client, nil, claim); err != nil {
		return nil, err
	}
	reader, err := k.reader(k.cursors, kgo.ReadCommitted())
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	values := map[cursorKey]string{}
	for offset := int64(-1); offset < claim.Offset; {
		fetches := reader.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return nil, err
		}
		for record := range fetches.RecordsAll() {
			var key cursorKey
			if json.Unmarshal(record.Key, &key) != nil || key.Parts == 0 {
				return nil, fmt.Errorf("%w: %s has a message that is no cursor", ErrUnfit, k.cursors)
			}
			values[key], offset = string(record.Value), record.Offset
		}
	}
	return values, nil
}

// transact leaves a transaction that fails to the next start, which aborts it.
// The note goes last, as no other share's consumer can read past it, and so start, while it is undecided.
func transact(ctx context.Context, client *kgo.Client, changes []*kgo.Record, note *kgo.Record) error {
	// A message that may have arrived is otherwise sent again for ever.
	defer context.AfterFunc(ctx, client.Close)()
	err := client.BeginTransaction()
	if err == nil {
		err = client.ProduceSync(ctx, changes...).FirstErr()
	}
	if err == nil {
		err = client.ProduceSync(ctx, note).FirstErr()
	}
	if err == nil {
		err = client.EndTransaction(ctx, kgo.TryCommit)
	}
	if errors.Is(err, kerr.ProducerFenced) || errors.Is(err, kerr.InvalidProducerEpoch) {
		return fmt.Errorf("%w, or a transaction took too long: %w", ErrOvertaken, err)
	}
	return err
}

func (k *kafka) Cursor() string { return k.cursor }

func (k *kafka) Put(ctx context.Context, page *api.ChangePage) error {
	records := make([]*kgo.Record, 0, len(page.Changes))
	headers := []kgo.RecordHeader{{Key: lineageHeader, Value: []byte(page.Lineage)}}
	for _, change := range page.Changes {
		records = append(records, &kgo.Record{Topic: k.topic, Key: []byte(change.Key), Value: change.AppendJSON(make([]byte, 0, 512)), Headers: headers})
	}
	k.cursor = page.Cursor
	return transact(ctx, k.client, records, k.note(cursorKey{Share: k.share}, []byte(page.Cursor)))
}

func (k *kafka) Close() { k.client.Close() }
