package load

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"os"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const populationVersion = 1

// population is the gob-encoded content of a population file: what a later run needs to read and check the files.
type population struct {
	Version       int
	Slice         string
	Key           [16]byte
	NextFileIndex uint64
	NameShare     float64
	// Files are in order of popularity.
	Files []populationFile
	// DeletedNumbers are those of Options.Archive.
	DeletedNumbers []uint32
}

type populationFile struct {
	Index uint64
	Size  int64
	Hash  [32]byte
}

// SavePopulation writes the acknowledged files, their ranks and the content key to path.
func (g *Generator) SavePopulation(path string) error {
	saved := population{Version: populationVersion, Slice: g.options.Slice.String(), Key: g.content.key, NextFileIndex: g.nextFileIndex.Load()}
	saved.NameShare = g.options.NameShare
	for _, f := range g.ranking.listFiles() {
		saved.Files = append(saved.Files, populationFile{f.index, f.size, f.hash})
	}
	for number := range g.deletedNumbers.Range {
		saved.DeletedNumbers = append(saved.DeletedNumbers, number.(uint32))
	}
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(saved); err != nil {
		return err
	}
	return fsutil.WriteFileAtomic(path, buffer.Bytes(), 0o600)
}

// LoadPopulation replaces Preload with the files that SavePopulation wrote to path.
func (g *Generator) LoadPopulation(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var saved population
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&saved); err != nil {
		return fmt.Errorf("parse population file %s: %w", path, err)
	}
	if saved.Version != populationVersion {
		return fmt.Errorf("version of %s is %d; expected %d", path, saved.Version, populationVersion)
	}
	if slice := g.options.Slice.String(); saved.Slice != slice {
		return fmt.Errorf("population file %s has slice %s; expected %s", path, saved.Slice, slice)
	}
	if saved.NameShare != g.options.NameShare {
		return fmt.Errorf("population file %s has name share %v; expected %v", path, saved.NameShare, g.options.NameShare)
	}
	g.content = openContentSource(&g.options, saved.Key)
	g.nextFileIndex.Store(saved.NextFileIndex)
	g.ranking.files = make([]file, len(saved.Files))
	for rank, f := range saved.Files {
		g.ranking.files[rank] = file{index: f.Index, size: f.Size, hash: f.Hash}
	}
	for _, number := range saved.DeletedNumbers {
		g.deletedNumbers.Store(number, struct{}{})
	}
	return nil
}
