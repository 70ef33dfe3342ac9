package org.peerlog.supply.gate;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** A write is refused for what it has or asks, and nothing is saved. */
public final class WriteRefusedException extends RuntimeException {
  private final transient ObjectNode details;

  WriteRefusedException(String message) {
    this(message, JsonNodeFactory.instance.objectNode().put("rows", 0));
  }

  WriteRefusedException(String message, ObjectNode details) {
    super(message, null, false, false);
    this.details = details;
  }

  /** Further fields for the reply's error. */
  public ObjectNode details() {
    return details;
  }
}
