package replay

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

const (
	metadataFileName = "replay.json"
	metadataVersion  = 1
)

// metadata is the content of replay.json, which is in the directory of cluster.json.
type metadata struct {
	Version   int     `json:"version"`
	TimeScale float64 `json:"time_scale"`
}

// LoadTimeScale returns the time scale of the replay in directory, or 1 when its cluster is not a replay.
func LoadTimeScale(directory string) (float64, error) {
	path := filepath.Join(directory, metadataFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 1, nil
	} else if err != nil {
		return 0, err
	}
	var content metadata
	if err := json.Unmarshal(data, &content); err != nil {
		return 0, fmt.Errorf("parse %s: %w", path, err)
	}
	if content.Version != metadataVersion {
		return 0, fmt.Errorf("version of %s is %d; expected %d", path, content.Version, metadataVersion)
	}
	return content.TimeScale, nil
}

func createDirectory(options *Options) error {
	if options.Directory == "" {
		return errors.New("directory is empty; expected a path for the cluster's data")
	}
	for _, name := range []string{metadataFileName, localcluster.ManifestFileName, localcluster.LayoutFileName} {
		if _, err := os.Stat(filepath.Join(options.Directory, name)); err == nil {
			return fmt.Errorf("directory %s already contains %s; a replay needs a new directory", options.Directory, name)
		}
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return err
	}
	data, err := json.Marshal(metadata{Version: metadataVersion, TimeScale: options.TimeScale})
	if err != nil {
		return err
	}
	return fsutil.WriteFileAtomic(filepath.Join(options.Directory, metadataFileName), data, 0o644)
}
