// Package swarms tests the main job with many real peers in each process.
package swarms
