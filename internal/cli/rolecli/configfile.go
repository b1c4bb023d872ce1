package rolecli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const configFlag = "config"

// addConfigFlag adds --config, whose file is applied before the command checks its flags.
func addConfigFlag(command *cobra.Command) {
	path := command.Flags().String(configFlag, "", "TOML `file` whose keys are the names of these flags; flags override it")
	command.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if *path == "" {
			return nil
		}
		if err := applyConfigFile(command.Flags(), *path); err != nil {
			return fmt.Errorf("--config %s: %w", *path, err)
		}
		return nil
	}
}

func applyConfigFile(flags *pflag.FlagSet, path string) error {
	data, err := fsutil.ReadTextFile(path)
	if err != nil {
		return err
	}
	return applyConfig(flags, data)
}

// applyConfig sets each flag that the TOML document names and the command line does not.
func applyConfig(flags *pflag.FlagSet, data []byte) error {
	var values map[string]any
	if err := toml.Unmarshal(data, &values); err != nil {
		if decodeErr, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := decodeErr.Position()
			return fmt.Errorf("line %d: %w", line, err)
		}
		return err
	}
	var knownKeys, seenKeys []string
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name != configFlag && flag.Name != "help" {
			knownKeys = append(knownKeys, flag.Name)
		}
	})
	for _, key := range slices.Sorted(maps.Keys(values)) {
		name := strings.ToLower(key)
		switch {
		case !slices.Contains(knownKeys, name):
			return fmt.Errorf("key %q is unknown; expected one of %s", key, strings.Join(knownKeys, ", "))
		case slices.Contains(seenKeys, name):
			return fmt.Errorf("key %q is repeated", key)
		}
		seenKeys = append(seenKeys, name)
		if !flags.Changed(name) {
			if err := setConfigValue(flags, name, values[key]); err != nil {
				return fmt.Errorf("key %q: %w", key, err)
			}
		}
	}
	return nil
}

func setConfigValue(flags *pflag.FlagSet, name string, value any) error {
	items := []any{value}
	if list, isList := value.([]any); isList {
		if _, takesList := flags.Lookup(name).Value.(pflag.SliceValue); takesList {
			items = list
		}
	}
	for _, item := range items {
		switch item.(type) {
		case string, int64, float64, bool:
			if err := flags.Set(name, fmt.Sprint(item)); err != nil {
				return err
			}
		default:
			return fmt.Errorf("value is %v; expected a string, a number or a boolean", item)
		}
	}
	return nil
}
