package cliutil

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// FormatBytes returns a size such as "1.5 GB".
func FormatBytes(size int64) string { return humanize.Bytes(uint64(max(size, 0))) }

// RequireFlags makes command fail unless each named flag differs from its default, which must be empty. It sets
// command.PreRunE, so a PersistentPreRunE can first supply values from a configuration file.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		command.Flags().Lookup(name).Usage += " (required)"
	}
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		for _, name := range names {
			if flag := command.Flags().Lookup(name); flag.Value.String() == flag.DefValue {
				return fmt.Errorf("--%s is required", name)
			}
		}
		return nil
	}
}

// Path is a flag value that replaces a leading "~" by the home directory. No shell does that in --flag=~/path, in a
// configuration file or on Windows.
type Path string

// Set implements pflag.Value.
func (p *Path) Set(text string) error {
	if rest, hasTilde := strings.CutPrefix(text, "~"); hasTilde && (rest == "" || os.IsPathSeparator(rest[0])) {
		home, err := os.UserHomeDir()
		if err != nil {
			return err
		}
		text = filepath.Join(home, rest)
	}
	*p = Path(text)
	return nil
}

func (p Path) String() string { return string(p) }

// Type implements pflag.Value.
func (*Path) Type() string { return "path" }

// minUnitlessValue is far above any count of gigabytes or megabits that a user would type.
const minUnitlessValue = 100_000

// RequireUnit wraps a ByteSize or ByteRate so that it refuses a small number without a unit, such as 200 for 200GB.
func RequireUnit(value pflag.Value) pflag.Value { return unitValue{value} }

type unitValue struct{ pflag.Value }

func (v unitValue) Set(text string) error {
	if number, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil && number > 0 && number < minUnitlessValue {
		return fmt.Errorf("%s has no unit and would count bytes; expected a size such as 200GB or a rate such as 20Mbit/s", text)
	}
	return v.Value.Set(text)
}

// ByteSize is a flag value in bytes, written as 1048576, 500MB or 1.5GiB.
type ByteSize int64

// Set implements pflag.Value.
func (s *ByteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// humanize drops commas, which would read the decimal comma of "1,5GB" as 15 GB.
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return fmt.Errorf("size is %q; expected a value such as 1048576, 500MB or 2GiB", text)
	}
	*s = ByteSize(size)
	return nil
}

// String returns the size with the largest unit that represents it exactly.
func (s ByteSize) String() string {
	units := []struct {
		name string
		size ByteSize
	}{{"GiB", 1 << 30}, {"GB", 1e9}, {"MiB", 1 << 20}, {"MB", 1e6}}
	for _, unit := range units {
		if s != 0 && s%unit.size == 0 {
			return fmt.Sprintf("%d%s", s/unit.size, unit.name)
		}
	}
	return strconv.FormatInt(int64(s), 10)
}

// Type implements pflag.Value.
func (*ByteSize) Type() string { return "size" }

// ByteRate is a flag value in bytes per second, written as 2500000, 2.5MB/s, 20Mbit/s or 20Mbps.
type ByteRate int64

// Set implements pflag.Value.
func (r *ByteRate) Set(text string) error {
	sizeText, divisor := strings.TrimSuffix(text, "/s"), int64(1)
	for _, bitSuffix := range []string{"bit", "bps", "b"} {
		if prefix, ok := strings.CutSuffix(sizeText, bitSuffix); ok {
			sizeText, divisor = prefix, 8
			break
		}
	}
	var size ByteSize
	if size.Set(sizeText) != nil || (size > 0 && int64(size) < divisor) {
		return fmt.Errorf("rate is %q; expected a value such as 20Mbit/s or 2.5MB/s", text)
	}
	*r = ByteRate(int64(size) / divisor)
	return nil
}

// String returns the rate in bytes per second.
func (r ByteRate) String() string { return ByteSize(r).String() }

// Type implements pflag.Value.
func (*ByteRate) Type() string { return "rate" }

// Duration is a flag value that accepts days and weeks, as in 7d or 2w, besides the syntax of time.ParseDuration.
type Duration time.Duration

// Set implements pflag.Value.
func (d *Duration) Set(text string) error {
	if duration, err := time.ParseDuration(text); err == nil {
		*d = Duration(duration)
		return nil
	}
	duration, err := model.ParseDuration(text)
	if err != nil {
		return fmt.Errorf("duration is %q; expected a value such as 90s, 12h or 7d", text)
	}
	*d = Duration(duration)
	return nil
}

func (d Duration) String() string { return time.Duration(d).String() }

// Type implements pflag.Value.
func (*Duration) Type() string { return "duration" }

// SettingsFlags are the flags that choose a cluster's settings.
type SettingsFlags struct {
	flags                               *pflag.FlagSet
	shardCount, replicaCount            uint32
	target, spare, floor                uint32
	departureTimeout, heartbeatInterval time.Duration
	maxVolumeBytes                      ByteSize
	retention                           Retention
}

// AddSettingsFlags adds --shards, --replicas, --target, --spare, --floor, --departure-timeout, --heartbeat-interval,
// --max-volume-bytes and --retention. defaults supplies the values shown in help.
func AddSettingsFlags(flags *pflag.FlagSet, defaults *wire.Settings) *SettingsFlags {
	f := &SettingsFlags{flags: flags, departureTimeout: defaults.GetDepartureTimeout(), maxVolumeBytes: ByteSize(defaults.MaxVolumeBytes)}
	flags.Uint32Var(&f.shardCount, "shards", defaults.ShardCount, "number of catalog shards")
	flags.Uint32Var(&f.replicaCount, "replicas", 0, "replicas of each shard: 1, 3 or 5 (default: the largest that the coordinators allow, also after they change)")
	flags.Uint32Var(&f.target, "target", defaults.Target, "copies written by an upload")
	flags.Uint32Var(&f.spare, "spare", defaults.Spare, "copies that repair may add beyond the target")
	flags.Uint32Var(&f.floor, "floor", 0, "reachable copies below which repair may start (default: the target minus 2, and at least 3)")
	flags.Var((*Duration)(&f.departureTimeout), "departure-timeout", "how long an offline peer's copies count toward the limit")
	flags.DurationVar(&f.heartbeatInterval, "heartbeat-interval", defaults.GetHeartbeatInterval(), "time between a gateway's pings of a peer")
	flags.Var(&f.maxVolumeBytes, "max-volume-bytes", "size at which a volume is closed to new files")
	f.retention = Retention(defaults.GetRetention())
	flags.Var(&f.retention, "retention", "how long deleted and overwritten objects are kept; 0s keeps none")
	return f
}

// Apply is ApplyToExisting for the settings of a new cluster, whose default floor follows --target, and whose
// default replica count follows the coordinators.
func (f *SettingsFlags) Apply(settings *wire.Settings) error {
	settings.ReplicasFollowCoordinators = true
	if f.flags.Changed("target") {
		settings.Floor = wire.ChooseFloor(f.target)
	}
	return f.ApplyToExisting(settings)
}

// ApplyToExisting overwrites the settings whose flags were given, and returns a usage error if the result is invalid.
func (f *SettingsFlags) ApplyToExisting(settings *wire.Settings) error {
	f.flags.Visit(func(flag *pflag.Flag) {
		switch flag.Name {
		case "shards":
			settings.ShardCount = f.shardCount
		case "replicas":
			settings.ReplicaCount, settings.ReplicasFollowCoordinators = f.replicaCount, false
		case "target":
			settings.Target = f.target
		case "spare":
			settings.Spare = f.spare
		case "floor":
			settings.Floor = f.floor
		case "departure-timeout":
			settings.DepartureTimeoutMs = f.departureTimeout.Milliseconds()
		case "heartbeat-interval":
			settings.HeartbeatIntervalMs = f.heartbeatInterval.Milliseconds()
		case "max-volume-bytes":
			settings.MaxVolumeBytes = int64(f.maxVolumeBytes)
		case "retention":
			settings.SetRetention(time.Duration(f.retention))
		}
	})
	return WithExitCode(ExitUsage, settings.Validate())
}
