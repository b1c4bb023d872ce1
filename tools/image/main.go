// Image packs the programs that deploy/release.sh has built into container images, without a container engine.
//
// For each platform it reads STAGING/holdfast-VERSION-PLATFORM/holdfast-peer, which the image has as holdfast.
// It writes one OCI archive of all platforms to
// STAGING/release, and for each platform the format of "docker save", which is the only one that some NAS devices import.
package main

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

// userID is the customary unprivileged user of images without a distribution.
const userID = 65532

var (
	version          = flag.String("version", "", "version of the programs")
	stagingDirectory = flag.String("staging", "", "directory that has the programs")
	goRoot           = flag.String("goroot", "", "Go installation whose time zone database to include")
)

func main() {
	flag.Parse()
	if err := writeImages(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func writeImages(platforms []string) error {
	tag, err := name.NewTag("holdfast:" + strings.ReplaceAll(*version, "+", "_"))
	if err != nil {
		return err
	}
	prefix, index := filepath.Join(*stagingDirectory, "release", "holdfast-"+*version), v1.ImageIndex(empty.Index)
	for _, platformName := range platforms {
		platform := v1.Platform{OS: "linux", Architecture: strings.TrimPrefix(platformName, "linux-")}
		if platform.Architecture == "arm" {
			platform.Variant = "v6"
		}
		image, err := buildImage(filepath.Join(*stagingDirectory, "holdfast-"+*version+"-"+platformName, "holdfast-peer"), platform)
		if err == nil {
			err = tarball.WriteToFile(prefix+"-docker-"+platform.Architecture+".tar", tag, image)
		}
		if err != nil {
			return err
		}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: &platform}})
	}
	return writeOCIArchive(prefix+"-oci.tar", tag, index)
}

func writeOCIArchive(path string, tag name.Tag, index v1.ImageIndex) error {
	directory, err := layout.Write(filepath.Join(*stagingDirectory, "oci"), empty.Index)
	if err == nil {
		err = directory.AppendIndex(index, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": tag.String()}))
	}
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	archive := tar.NewWriter(file)
	return errors.Join(addFiles(archive, "", os.DirFS(string(directory))), archive.Close(), file.Close())
}

func buildImage(programPath string, platform v1.Platform) (v1.Image, error) {
	content, err := buildFileSystem(programPath)
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil },
		tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
	if err != nil {
		return nil, err
	}
	image, err := mutate.ConfigFile(mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON), &v1.ConfigFile{
		OS: platform.OS, Architecture: platform.Architecture, Variant: platform.Variant, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/usr/local/bin/holdfast", "peer", "--data-directory", "/data"},
			Env:        []string{"PATH=/usr/local/bin", "HOLDFAST_INVITATION=", "TZ=UTC"},
			User:       "65532:65532", Volumes: map[string]struct{}{"/data": {}},
			Labels: map[string]string{"org.opencontainers.image.title": "Holdfast peer", "org.opencontainers.image.version": *version},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(image, layer)
}

// buildFileSystem returns a tar archive of the program, its data directory, and the time zones that quiet hours need.
func buildFileSystem(programPath string) ([]byte, error) {
	program, err := os.ReadFile(programPath)
	if err != nil {
		return nil, err
	}
	zones, err := zip.OpenReader(filepath.Join(*goRoot, "lib", "time", "zoneinfo.zip"))
	if err != nil {
		return nil, err
	}
	defer zones.Close()
	var content bytes.Buffer
	archive := tar.NewWriter(&content)
	err = archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: "data/", Mode: 0o700, Uid: userID, Gid: userID})
	for _, directory := range []string{"usr", "usr/local", "usr/local/bin", "usr/share", "usr/share/zoneinfo"} {
		err = errors.Join(err, addDirectory(archive, directory))
	}
	err = errors.Join(err, addFile(archive, "usr/local/bin/holdfast", 0o755, program), addFiles(archive, "usr/share/zoneinfo/", zones), archive.Close())
	return content.Bytes(), err
}

// addFiles is tar.Writer.AddFS with a prefix, and without the owners and times of the build.
func addFiles(archive *tar.Writer, prefix string, files fs.FS) error {
	return fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == "." {
			return err
		} else if entry.IsDir() {
			return addDirectory(archive, prefix+path)
		}
		content, err := fs.ReadFile(files, path)
		return errors.Join(err, addFile(archive, prefix+path, 0o644, content))
	})
}

func addDirectory(archive *tar.Writer, path string) error {
	return archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: path + "/", Mode: 0o755})
}

func addFile(archive *tar.Writer, path string, mode int64, content []byte) error {
	if err := archive.WriteHeader(&tar.Header{Name: path, Mode: mode, Size: int64(len(content))}); err != nil {
		return err
	}
	_, err := archive.Write(content)
	return err
}
