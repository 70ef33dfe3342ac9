package org.peerlog.acceptance.faults.model;

import java.util.List;

/** A line of a bill of materials. */
public record Link(String part, String component, String supplier) {
  /** The part whose links run in one loop through every peer. */
  public static final String CORE = "core";

  public List<Object> row() {
    return List.of(part, component, supplier);
  }
}
