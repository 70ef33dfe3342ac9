package org.peerlog.bench.command;

import picocli.CommandLine.Option;

/** Which audits are asked. */
enum Workload {
  /** The main job: popular subjects come up again and again. */
  REPEATED,
  /** The same mix of sizes, with no subject twice. */
  FRESH,
  /** See {@link SmallAudits}. */
  SMALL,
  /** One small audit on each loop in turn. It teaches what the main job would in a long time. */
  LOOPS;

  /** The options that choose one. */
  static final class Options {
    @Option(names = "--fresh", description = "Asks no subject twice, least popular first.")
    boolean fresh;

    @Option(names = "--small", description = "Asks audits of about 250 rows over 50 peers.")
    boolean small;

    @Option(names = "--loops", description = "Asks one audit on each loop in turn, to teach them.")
    boolean loops;

    Workload chosen() {
      if (fresh ? small || loops : small && loops) {
        throw new IllegalArgumentException("give only one of --fresh, --small and --loops");
      }
      return fresh ? FRESH : small ? SMALL : loops ? LOOPS : REPEATED;
    }
  }
}
