# The Debian package. deploy/release sets the variables.
name: kestrel
version: ${VERSION}
arch: ${ARCH}
section: database
maintainer: The Kestrel authors
description: A replicated, accountable order log
license: Apache-2.0
depends: [ca-certificates, systemd | systemd-sysusers]
contents:
  - {src: "${STAGE}/context/kestrel", dst: /usr/bin/kestrel, expand: true}
  - {src: deploy/kestrel.service, dst: /usr/lib/systemd/system/kestrel.service}
  - {src: deploy/kestrel-undrain.service, dst: /usr/lib/systemd/system/kestrel-undrain.service}
  - {src: deploy/kestrel-client@.service, dst: /usr/lib/systemd/system/kestrel-client@.service}
  - {src: deploy/clients, dst: /usr/share/kestrel/clients, type: tree}
  - {src: deploy/kestrel-anchor@.*, dst: /usr/lib/systemd/user/}
  - {src: deploy/package/sysusers.conf, dst: /usr/lib/sysusers.d/kestrel.conf}
  - {src: deploy/*alerts.yml, dst: /usr/share/kestrel/}
  - {src: deploy/archive-policy.json, dst: /usr/share/kestrel/archive-policy.json}
  - {src: deploy/consortium.toml, dst: /usr/share/kestrel/consortium.toml}
  - {src: deploy/dashboard.json, dst: /usr/share/kestrel/dashboard.json}
  - {src: docs, dst: /usr/share/doc/kestrel, type: tree}
  - {src: LICENSE, dst: /usr/share/doc/kestrel/copyright}
scripts:
  postinstall: deploy/package/postinst
