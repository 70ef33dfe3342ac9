package org.peerlog.supply.gate;

/** The kinds of request that change a peer. */
public enum WayIn {
  /** {@code POST /load} and {@code POST /files}, and so the commands. */
  SECTIONS,
  /** One relation as CSV. It can't carry units, and may remove any share of the rows. */
  CSV,
  /** {@code POST /facts}, by which a program may send related rows in any order. */
  FACTS,
  IMPORT,
  RULES
}
