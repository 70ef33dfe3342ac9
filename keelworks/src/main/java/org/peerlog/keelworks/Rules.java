package org.peerlog.keelworks;

/** Which programs the members run. The parts, links and certificates are the same under each. */
public enum Rules {
  /** The benchmark's own, which {@link Practice} writes. */
  BENCHMARK,
  /**
   * Peerlog's standard rules. Each maker keeps its own certificates, grants no waivers, and lists
   * routings and substitutes on its bills.
   */
  STANDARD,
  /** The standard rules, to which every third member appends its {@link AddedRules}. */
  STANDARD_WITH_ADDITIONS,
  /** The benchmark's own, where half of the members have {@link OwnSources}. */
  BENCHMARK_WITH_OWN_SOURCES,
  /**
   * The standard rules, where half of the members add {@link OwnSources} and a tenth a certifier.
   */
  STANDARD_WITH_OWN_SOURCES
}
