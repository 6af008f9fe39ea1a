package handshake

import (
	"log"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// ErrorLog returns a log for an http.Server that strangers can't fill: the
// server writes a line for every handshake that fails.
func ErrorLog(logger *slog.Logger) *log.Logger {
	return log.New(sparing{logger, rate.NewLimiter(rate.Every(5*time.Second), 10)}, "", 0)
}

type sparing struct {
	logger *slog.Logger
	lines  *rate.Limiter
}

func (s sparing) Write(line []byte) (int, error) {
	text := strings.TrimSpace(string(line))
	if !strings.Contains(text, "TLS handshake error") || s.lines.Allow() {
		s.logger.Warn(text)
	}
	return len(line), nil
}
