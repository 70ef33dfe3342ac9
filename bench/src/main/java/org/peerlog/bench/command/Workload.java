package org.peerlog.bench.command;

import picocli.CommandLine.Option;

/** Which audits are asked. */
enum Workload {
  /** The main job: popular subjects come up again and again. */
  REPEATED,
  /** The same mix of sizes, with no subject twice. */
  FRESH,
  /** See {@link SmallAudits}. */
  SMALL;

  /** The options that choose one. */
  static final class Options {
    @Option(names = "--fresh", description = "Asks no subject twice, least popular first.")
    boolean fresh;

    @Option(names = "--small", description = "Asks audits of about 250 rows over 50 peers.")
    boolean small;

    Workload chosen() {
      if (fresh && small) {
        throw new IllegalArgumentException("give only one of --fresh and --small");
      }
      return fresh ? FRESH : small ? SMALL : REPEATED;
    }
  }
}
