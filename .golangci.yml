version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - forbidigo
    - misspell
    - nilerr
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # Imports point one way: see "The source" in docs/design/architecture.md.
    depguard:
      rules:
        public:
          files: ["**/api/*.go", "**/bundle/*.go", "**/mtc/*.go", "**/policy/*.go", "**/request/*.go", "**/verify/*.go", "**/window/*.go", "!**/internal/**", "!$test"]
          list-mode: lax
          allow: [github.com/lantern-trust/lantern/internal/base]
          deny:
            - { pkg: github.com/lantern-trust/lantern/internal, desc: public formats use only each other }
        base:
          files: ["**/internal/base/**", "**/internal/storage/**", "**/internal/log/**", "**/internal/protocol/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: github.com/lantern-trust/lantern/internal/acme, desc: it is above }
            - { pkg: github.com/lantern-trust/lantern/internal/validate, desc: it is above }
            - { pkg: github.com/lantern-trust/lantern/internal/operator, desc: it is above }
        below-the-log:
          files: ["**/internal/base/**", "**/internal/storage/**", "**/internal/protocol/**", "**/internal/validate/**", "!$test"]
          deny:
            - { pkg: github.com/lantern-trust/lantern/internal/log, desc: it is above }
        protocol:
          files: ["**/internal/protocol/**", "**/internal/legacy/lane/*", "**/internal/legacy/tally/*", "**/internal/legacy/pledge/*", "!$test"]
          deny:
            - { pkg: github.com/lantern-trust/lantern/internal/storage, desc: the protocol does no I/O }
            - { pkg: github.com/lantern-trust/lantern/internal/base, desc: the protocol does no I/O }
            - { pkg: github.com/lantern-trust/lantern/api, desc: it links net/http }
            - { pkg: net/http, desc: the protocol does no I/O }
            - { pkg: net$, desc: the protocol does no I/O }
            - { pkg: os, desc: the protocol does no I/O }
        below-the-operator:
          files: ["**/internal/acme/**", "**/internal/validate/**", "!$test"]
          deny:
            - { pkg: github.com/lantern-trust/lantern/internal/operator, desc: it is above }
        product:
          files: ["**/internal/**", "!**/internal/cli/**", "!**/internal/lab/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: github.com/lantern-trust/lantern/internal/cli, desc: it is above }
            - { pkg: github.com/lantern-trust/lantern/internal/lab, desc: the lab stays apart }
    forbidigo:
      forbid:
        - { pattern: '^time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|Tick)$', msg: the protocol has no clock }
  exclusions:
    rules:
      - { linters: [forbidigo], path-except: "internal/(protocol|legacy/(lane|tally|pledge))/" }
      - { linters: [forbidigo], path: _test\.go }
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
    - goimports
run:
  allow-parallel-runners: true
