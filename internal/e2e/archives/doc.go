// Package archives tests the main job on a generated archive.
package archives
