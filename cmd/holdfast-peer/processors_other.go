//go:build !linux

package main

func restartWithOneProcessor() {}
