version: "2"

run:
  timeout: 10m
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - durationcheck
    - errorlint
    - forbidigo
    - makezero
    - nilnesserr
    - reassign
  settings:
    errcheck:
      exclude-functions:
        - (io.Closer).Close
        - (net.Conn).Close
        - (net.Listener).Close
    errorlint:
      # Formatting with %v keeps an error out of the chain on purpose.
      errorf: false
    forbidigo:
      forbid:
        - pattern: \.NewIter$
          msg: use pebbleutil.NewIterator, which keeps its error across seeks
  exclusions:
    generated: strict
    presets:
      - std-error-handling
    rules:
      - path: _test\.go
        linters: [bodyclose]

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
