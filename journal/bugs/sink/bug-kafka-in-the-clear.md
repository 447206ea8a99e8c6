# Orders went to Kafka beyond loopback in the clear

**Found by** a check against faults that other projects' users have met (P05).

**How it showed.** A local broker advertised another address. The broker was franz-go's mock: Apache Kafka itself was not run.

**Cause.** Only the addresses in `--kafka` were judged.

**Fix.** With neither TLS nor `--insecure`, the dialer refuses each address that is not loopback, once its name is resolved.

**Cost.** None.

**Test.** `TestKafkaSendsNothingInTheClearToAnAdvertisedAddress`.
