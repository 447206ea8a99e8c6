version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, gocritic, misspell, nilnesserr, unconvert, unparam, usestdlibvars, wastedassign]
  settings:
    misspell:
      ignore-rules: [enrol, enrolment, cancelled]
    gocritic:
      disabled-checks: [ifElseChain, appendAssign]
  exclusions:
    presets: [std-error-handling, common-false-positives]
    # These files of the other modules are older than their lint. Each is excused only from the linters that it fails. Add none.
    rules:
      - path: ^outside/(cluster|commands|disk|events|main|network|others)\.go$
        linters: [errcheck]
      - path: ^compare/(drive|keys|keys_kestrel|keys_nats|procs|yardstick/(link|report|ring|stats))\.go$
        linters: [errcheck]
      - path: ^(outside/main|compare/keys)\.go$
        linters: [errorlint]
      - path: ^outside/(cluster|main)\.go$
        text: QF1001|QF1008
      - path: ^outside/restorers\.go$
        linters: [unconvert]
      - path: ^compare/main\.go$
        text: exitAfterDefer
      - path: ^compare/yardstick/main\.go$
        text: var ballast is unused
formatters:
  enable: [gofmt]
