package member

import (
	"bufio"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"strings"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// childLogger writes etcd's warnings and worse to standard error as JSON, each
// message at most once a minute: etcd repeats itself while a member is down.
func childLogger() *zap.Logger {
	encoder := zapcore.NewJSONEncoder(zapcore.EncoderConfig{
		MessageKey:     "msg",
		LevelKey:       "level",
		EncodeLevel:    zapcore.LowercaseLevelEncoder,
		EncodeDuration: zapcore.StringDurationEncoder,
	})
	core := zapcore.NewCore(encoder, zapcore.Lock(os.Stderr), zapcore.WarnLevel)
	return zap.New(zapcore.NewSamplerWithOptions(core, time.Minute, 1, 0))
}

// relayLog passes the child's log on until it ends, and returns the first
// thing that was not an ordinary log line: the reason for a crash.
//
// What etcd calls warnings and errors are routine while a member restarts, so
// they are logged at debug level. The catalog itself reports what matters.
func relayLog(r io.Reader, log *slog.Logger) (lastWords string) {
	lines := bufio.NewScanner(r)
	for lines.Scan() {
		var entry struct{ Level, Msg, Error string }
		words := lines.Text()
		if json.Unmarshal(lines.Bytes(), &entry) == nil {
			log.Debug("etcd: "+entry.Msg, "entry", words)
			if entry.Level != "panic" && entry.Level != "fatal" {
				continue
			}
			words = strings.TrimSpace(entry.Msg + " " + entry.Error)
		}
		if lastWords == "" {
			lastWords = words
		}
	}
	_, _ = io.Copy(io.Discard, r) // after a line too long to scan
	return lastWords
}
