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
        - pattern: ^os\.MkdirAll$
          msg: use fsutil.CreateDirectory, which syncs each new entry
  exclusions:
    generated: strict
    presets:
      - std-error-handling
    rules:
      - path: _test\.go
        linters: [bodyclose]
      # Nothing in these directories must survive a power loss. A download can be repeated.
      - path: _test\.go|internal/(lab|e2e|gateway/cache)/|internal/gateway/upload/spool\.go|internal/cli/get\.go
        text: os\.MkdirAll

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
