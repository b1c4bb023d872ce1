package cliutil

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const retentionVariable = "HOLDFAST_RETENTION"

// Retention is a flag value with the syntax of Duration, for the time for which deleted and overwritten objects are kept.
type Retention time.Duration

// Set implements pflag.Value. It refuses a value that the catalog's milliseconds would turn into no retention.
func (r *Retention) Set(text string) error {
	var value Duration
	err := value.Set(strings.TrimSpace(text))
	if duration := time.Duration(value); err != nil || duration != 0 && (duration < time.Millisecond || duration > wire.MaxRetention) {
		return fmt.Errorf("retention is %q; expected 0s, or 1ms to 100y, such as 12h or 30d", text)
	}
	*r = Retention(value)
	return nil
}

func (r Retention) String() string { return model.Duration(r).String() }

// Type implements pflag.Value.
func (*Retention) Type() string { return "duration" }

// ApplyRetentionVariable gives the settings of a new cluster the retention in HOLDFAST_RETENTION, if that is set.
func ApplyRetentionVariable(settings *wire.Settings) error {
	text := os.Getenv(retentionVariable)
	if text == "" {
		return nil
	}
	var retention Retention
	if err := retention.Set(text); err != nil {
		return UsageErrorf("%s: %v", retentionVariable, err)
	}
	settings.SetRetention(time.Duration(retention))
	return nil
}
